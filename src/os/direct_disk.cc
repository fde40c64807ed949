#include "os/direct_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>

namespace spillway {
namespace {

// A direct write pins its memory until the disk is done, which may be never. So a slab is saved
// through a buffer of this size, one for each worker. Extents that fit in it together go as one,
// gaps and all: on a busy disk, scattered pages would otherwise each wait their turn in its queue.
constexpr size_t kBufferSize = 512 * kKiB;
// Growing a file makes the event loop wait for the writes in flight, so it should never happen.
constexpr uint64_t kFirstFileSize = 1024 * kGiB;
// What is left to the disk's other users: this much, or this part of a small disk.
constexpr uint64_t kSparedBytes = 1 * kGiB;
constexpr uint64_t kSparedDivisor = 32;

// As many of the first extents as ascend within `reach` bytes, and at least one.
std::span<const Extent> first_run(std::span<const Extent> extents, size_t reach) {
  size_t count = 1;
  while (count < extents.size() && extents[count].offset >= extents[count - 1].end() &&
         extents[count].end() - extents[0].offset <= reach) {
    ++count;
  }
  return extents.first(count);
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

MutableBytes worker_buffer() {
  thread_local const Buffer buffer(kBufferSize);
  return buffer.bytes();
}

// The memory may go as soon as `wanted` is false, so that is asked after each copy.
Status save_at(int file, uint64_t position, Bytes memory, const std::atomic<bool>& wanted) {
  for (size_t at = 0; at < memory.size() && wanted; at += kBufferSize) {
    const MutableBytes copy = worker_buffer().first(std::min(kBufferSize, memory.size() - at));
    std::memcpy(copy.data(), &memory[at], copy.size());
    if (wanted) {
      TRY(write_at(file, position + at, copy));
    }
  }
  return {};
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

Status read_on_worker(FilePlace slab, std::span<const Extent> extents, MutableBytes data) {
  return read_extents(slab, extents, data, worker_buffer());
}

Status write_extents(FilePlace slab, std::span<const Extent> extents, MutableBytes data) {
  for (const auto [offset, size] : extents) {
    TRY(write_at(slab.file, slab.position + offset, data.first(size)));
    data = data.subspan(size);
  }
  return {};
}

}  // namespace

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

class DirectDisk::Slab final : public DiskSlab {
 public:
  Slab(DirectDisk& disk, Lane& lane, uint64_t position, uint64_t size)
      : disk_(disk), lane_(lane), position_(position), size_(size) {
    disk_.unreserved_ += size;
    lane.worker.add_task([&disk, &lane, position, size] { disk.reserve(lane, position, size); });
  }

  ~Slab() override {
    *wanted_ = *saves_wanted_ = false;
    disk_.allocated_ -= size_;
    // A reclaim releases hundreds of slabs while it is parking others.
    lane_.worker.add_chore(
        [&lane = lane_, position = position_, size = size_] { lane.give_back(position, size); });
  }

  void read(std::span<const Extent> extents, Read done) override {
    auto data = std::make_shared<Buffer>(total_size(extents));
    const auto hand_over = [data, done = std::move(done)](Status status) {
      done(status ? Result<Buffer>(std::move(*data)) : status.error());
    };
    submit(transfer(extents, data, read_on_worker), hand_over, wanted_);
    if (extents.size() > 1) {
      free_buffer_when_idle();
    }
  }

  void write(std::span<const Extent> extents, Buffer data, Written done) override {
    submit(transfer(extents, std::make_shared<Buffer>(std::move(data)), write_extents),
           std::move(done), wanted_);
  }

  void save(std::span<const Extent> extents, Bytes memory, Written done) override {
    const auto work = [slab = *place(), memory, wanted = saves_wanted_,
                       list = std::vector(extents.begin(), extents.end())]() -> Status {
      for (std::span<const Extent> rest = list; !rest.empty();) {
        const std::span<const Extent> run = first_run(rest, kBufferSize);
        const uint32_t start = run.front().offset;
        TRY(save_at(slab.file, slab.position + start,
                    memory.subspan(start, run.back().end() - start), *wanted));
        rest = rest.subspan(run.size());
      }
      return {};
    };
    submit(work, std::move(done), saves_wanted_);
    free_buffer_when_idle();
  }

  void abandon_saves() override { *saves_wanted_ = false; }

  std::optional<FilePlace> place() const override { return FilePlace{lane_.file.get(), position_}; }

 private:
  using Work = std::function<Status()>;
  using Flag = std::shared_ptr<std::atomic<bool>>;

  template <typename Operation>
  Work transfer(std::span<const Extent> extents, std::shared_ptr<Buffer> data,
                Operation operation) {
    return [slab = *place(), data = std::move(data), operation,
            list = std::vector(extents.begin(), extents.end())] {
      return operation(slab, list, data->bytes());
    };
  }

  // An idle donor keeps none of its host's memory.
  void free_buffer_when_idle() {
    lane_.worker.add_chore([] { ::madvise(worker_buffer().data(), kBufferSize, MADV_DONTNEED); });
  }

  void submit(Work work, Written done, const Flag& wanted) {
    lane_.worker.add_task(
        [&loop = disk_.loop_, wanted, work = std::move(work), done = std::move(done)]() mutable {
          if (*wanted) {
            loop.post([wanted, status = work(), done = std::move(done)] {
              if (*wanted) {
                done(status);
              }
            });
          }
        });
  }

  DirectDisk& disk_;
  Lane& lane_;
  uint64_t position_;
  uint64_t size_;
  Flag wanted_ = std::make_shared<std::atomic<bool>>(true);
  Flag saves_wanted_ = std::make_shared<std::atomic<bool>>(true);
};

Result<std::unique_ptr<DiskSlab>> DirectDisk::allocate(uint64_t size) {
  if (limit_ == 0) {
    return failure("no disk is configured");
  }
  if (allocated_ + size > limit_) {
    return failure("the limit of {} in {} is reached", format_size(limit_), directory_.string());
  }
  Lane& lane = lanes_[next_lane_++ % lanes_.size()];
  TRY(open(lane));
  TRY(check_room(lane, size));
  const uint64_t position = lane.take_position(size);
  if (lane.end > lane.file_size) {
    const uint64_t larger = std::max(2 * lane.end, 2 * std::min(limit_, kFirstFileSize));
    if (::ftruncate(lane.file.get(), static_cast<off_t>(larger)) != 0) {
      lane.end = position;
      return errno_failure("grow a file in {}", directory_.string());
    }
    lane.file_size = larger;
  }
  allocated_ += size;
  return std::make_unique<Slab>(*this, lane, position, size);
}

Status DirectDisk::share_through(const Path& board_file) {
  TRY_ASSIGN(board_, map_shared_file(board_file, sizeof(DiskBoard)));
  return {};
}

Status DirectDisk::open(Lane& lane) {
  if (lane.file) {
    return {};
  }
  TRY(make_directories(directory_));
  std::string name = directory_ / "slabs-XXXXXX";
  lane.file.reset(::mkostemp(name.data(), O_CLOEXEC));
  if (!lane.file) {
    return errno_failure("create a file in {}", directory_.string());
  }
  ::unlink(name.c_str());
  if (::fcntl(lane.file.get(), F_SETFL, O_DIRECT) != 0 && &lane == lanes_.data()) {
    spdlog::warn("{} has no direct I/O, so what is written there also takes up memory",
                 directory_.string());
  }
  return {};
}

Status DirectDisk::check_room(const Lane& lane, uint64_t size) const {
  struct statvfs usage {};
  if (::fstatvfs(lane.file.get(), &usage) != 0 || usage.f_blocks == 0) {
    return {};
  }
  const uint64_t spared = std::min(kSparedBytes, usage.f_blocks * usage.f_frsize / kSparedDivisor);
  if (usage.f_bavail * usage.f_frsize < size + unreserved_ + spared) {
    return failure("the disk of {} is full", directory_.string());
  }
  return {};
}

uint64_t DirectDisk::Lane::take_position(uint64_t size) {
  const std::lock_guard lock(mutex);
  std::vector<uint64_t>& unused = free[size];
  if (unused.empty()) {
    return std::exchange(end, end + size);
  }
  const uint64_t position = unused.back();
  unused.pop_back();
  return position;
}

// Where the file system can't do this, or has filled up in the last moment, a write may still fail.
void DirectDisk::reserve(const Lane& lane, uint64_t position, uint64_t size) {
  ::fallocate(lane.file.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(position),
              static_cast<off_t>(size));
  unreserved_ -= size;
}

void DirectDisk::Lane::give_back(uint64_t position, uint64_t size) {
  // A place that cannot be cleared is never given to another tenant.
  if (::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(position), static_cast<off_t>(size)) == 0) {
    const std::lock_guard lock(mutex);
    free[size].push_back(position);
  }
}

}  // namespace spillway
