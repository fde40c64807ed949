#include "os/direct_io.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>
#include <vector>

namespace spillway {
namespace {

// The kernel's queue for transfers that are under way together. There are only so many on a host.
class TransferQueue {
 public:
  TransferQueue() { ::syscall(SYS_io_setup, kMaxTransfers, &id_); }
  TransferQueue(const TransferQueue&) = delete;
  ~TransferQueue() { ::syscall(SYS_io_destroy, id_); }

  // Leaves in the list the transfers that it did not finish, for whatever reason.
  void try_all(int file, uint16_t operation, std::vector<Transfer>& transfers) const {
    std::array<iocb, kMaxTransfers> requests{};
    std::array<iocb*, kMaxTransfers> list{};
    for (size_t i = 0; i < transfers.size(); ++i) {
      iocb& request = *(list[i] = &requests[i]);
      request.aio_data = i;
      request.aio_lio_opcode = operation;
      request.aio_fildes = file;
      request.aio_buf = reinterpret_cast<uintptr_t>(transfers[i].space.data());
      request.aio_nbytes = transfers[i].space.size();
      request.aio_offset = static_cast<int64_t>(transfers[i].position);
    }
    for (long left = ::syscall(SYS_io_submit, id_, transfers.size(), list.data()); left > 0;) {
      std::array<io_event, kMaxTransfers> events{};
      const long count = ::syscall(SYS_io_getevents, id_, left, left, events.data(), nullptr);
      CHECK(count >= 0 || errno == EINTR);
      for (long i = 0; i < count; ++i, --left) {
        MutableBytes& space = transfers[events[i].data].space;
        space = std::cmp_equal(events[i].res, space.size()) ? MutableBytes() : space;
      }
    }
    std::erase_if(transfers, [](const Transfer& one) { return one.space.empty(); });
  }

 private:
  aio_context_t id_ = 0;
};

const TransferQueue& own_transfer_queue() {
  thread_local const TransferQueue queue;
  return queue;
}

Status read_run(FilePlace slab, std::span<const Extent> run, MutableBytes data,
                MutableBytes scratch) {
  const uint32_t start = run.front().offset;
  if (run.size() == 1) {
    return read_at(slab.file, slab.position + start, data);
  }
  const MutableBytes all = scratch.first(run.back().end() - start);
  TRY(read_at(slab.file, slab.position + start, all));
  auto next = data.begin();
  for (const auto [offset, size] : run) {
    next = std::ranges::copy(all.subspan(offset - start, size), next).out;
  }
  return {};
}

Status read_at_once(int file, std::vector<Transfer> reads) {
  if (reads.size() > 1) {
    own_transfer_queue().try_all(file, IOCB_CMD_PREAD, reads);
  }
  for (const Transfer& read : reads) {
    TRY(read_at(file, read.position, read.space));
  }
  return {};
}

// Reads as many of the pages in `order` as fit the buffer, and returns how many.
Result<size_t> read_some(int file, std::span<const uint64_t> positions,
                         std::span<const size_t> order, MutableBytes data) {
  std::vector<Transfer> reads;
  std::vector<const std::byte*> sources;
  MutableBytes room = disk_buffer();
  uint64_t end = 0;
  for (const size_t index : order) {
    const uint64_t position = positions[index];
    const bool joins = !reads.empty() && position <= end + kLargestGap;
    const uint64_t growth = joins ? position + kPageSize - end : kPageSize;
    if (growth > room.size() || (!joins && reads.size() == kMaxTransfers)) {
      break;
    }
    if (!joins) {
      reads.push_back({position, room.first(0)});
    }
    room = room.subspan(growth);
    reads.back().space = {reads.back().space.data(), room.data()};
    sources.push_back(room.data() - kPageSize);
    end = position + kPageSize;
  }
  TRY(read_at_once(file, std::move(reads)));
  for (size_t i = 0; i < sources.size(); ++i) {
    std::copy_n(sources[i], kPageSize, &data[order[i] * kPageSize]);
  }
  return sources.size();
}

}  // namespace

MutableBytes disk_buffer() {
  thread_local const Buffer buffer(kDiskBufferSize);
  return buffer.bytes();
}

Status read_at(int file, uint64_t position, MutableBytes data) {
  while (!data.empty()) {
    const ssize_t count = ::pread(file, data.data(), data.size(), static_cast<off_t>(position));
    if (count <= 0) {
      return count == 0 ? failure("the disk file was cut short") : errno_failure("read from disk");
    }
    position += count;
    data = data.subspan(count);
  }
  return {};
}

Status write_at(int file, uint64_t position, Bytes data) {
  while (!data.empty()) {
    const ssize_t count = ::pwrite(file, data.data(), data.size(), static_cast<off_t>(position));
    if (count <= 0) {
      return errno_failure("write to disk");
    }
    position += count;
    data = data.subspan(count);
  }
  return {};
}

Status write_at_once(int file, std::vector<Transfer> writes) {
  if (writes.size() > 1) {
    own_transfer_queue().try_all(file, IOCB_CMD_PWRITE, writes);
  }
  for (const Transfer& write : writes) {
    TRY(write_at(file, write.position, write.space));
  }
  return {};
}

std::span<const Extent> first_run(std::span<const Extent> extents, size_t reach) {
  size_t count = 1;
  while (count < extents.size() && extents[count].offset >= extents[count - 1].end() &&
         extents[count].end() - extents[0].offset <= reach) {
    ++count;
  }
  return extents.first(count);
}

Status read_extents(FilePlace slab, std::span<const Extent> extents, MutableBytes data,
                    MutableBytes scratch) {
  while (!extents.empty()) {
    const std::span<const Extent> run = first_run(extents, scratch.size());
    TRY(read_run(slab, run, data.first(total_size(run)), scratch));
    data = data.subspan(total_size(run));
    extents = extents.subspan(run.size());
  }
  return {};
}

Status read_pages(int file, std::span<const uint64_t> positions, MutableBytes data) {
  std::vector<size_t> order(positions.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [positions](size_t index) { return positions[index]; });
  for (std::span<const size_t> rest = order; !rest.empty();) {
    TRY_ASSIGN(const size_t count, read_some(file, positions, rest, data));
    rest = rest.subspan(count);
  }
  return {};
}

}  // namespace spillway
