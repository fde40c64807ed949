#include "container/tracing/stream_records.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "container/memory/memory_view.h"

namespace spillway {
namespace {

constexpr uint64_t kBytesMovedAtOnce = 64 << 10;
constexpr Duration kPatienceForMemory = 30s;

// The program's buffers in the order of the stream, from the first record that is short.
struct Records {
  size_t first = 0;
  std::vector<uint64_t> sizes;
  std::deque<Range> buffers;
  std::deque<Range> filled;
  bool has_gap = false;
};

// Nothing if a record has ancillary data, which belongs with its own bytes.
std::optional<Records> read_records(const ThreadHandle& thread, uintptr_t address, size_t count) {
  std::vector<mmsghdr> headers(count);
  if (!thread.read(address, std::as_writable_bytes(std::span(headers)))) {
    return std::nullopt;
  }
  Records records;
  for (const auto& [message, length] : headers) {
    std::vector<iovec> parts(std::min<size_t>(message.msg_iovlen, IOV_MAX));
    if (message.msg_controllen > 0 || message.msg_flags != 0 ||
        !thread.read(reinterpret_cast<uintptr_t>(message.msg_iov),
                     std::as_writable_bytes(std::span(parts)))) {
      return std::nullopt;
    }
    records.has_gap |= !records.sizes.empty() && length > 0;
    uint64_t size = 0;
    for (const iovec& part : parts) {
      const auto start = reinterpret_cast<uintptr_t>(part.iov_base);
      records.buffers.push_back({start, start + part.iov_len});
      records.filled.push_back(
          {start, start + std::min(part.iov_len, minus_or_zero(length, size))});
      size += part.iov_len;
    }
    records.sizes.push_back(size);
    if (records.sizes.size() == 1 && size == length) {
      records = {.first = records.first + 1};
    }
  }
  return records;
}

// A page that is new may find no memory at first.
bool copy_within(const ThreadHandle& thread, uintptr_t from, uintptr_t to,
                 std::span<std::byte> buffer) {
  const Instant deadline = monotonic_now() + kPatienceForMemory;
  while (!thread.read(from, buffer) || !write_memory(thread.id(), to, buffer)) {
    if (!thread.lives() || monotonic_now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

// Returns how many bytes there are.
uint64_t move_down(const ThreadHandle& thread, std::deque<Range> from, std::deque<Range> to) {
  std::vector<std::byte> buffer(kBytesMovedAtOnce);
  uint64_t moved = 0;
  while (!from.empty() && !to.empty()) {
    Range& source = from.front();
    Range& target = to.front();
    const auto bytes =
        std::span(buffer).first(std::min({source.bytes(), target.bytes(), kBytesMovedAtOnce}));
    if (!bytes.empty() && source.start != target.start &&
        !copy_within(thread, source.start, target.start, bytes)) {
      break;
    }
    moved += bytes.size();
    source.start += bytes.size();
    target.start += bytes.size();
    if (source.empty()) {
      from.pop_front();
    }
    if (target.empty()) {
      to.pop_front();
    }
  }
  return moved;
}

}  // namespace

long close_gaps_between_records(const ThreadHandle& thread, uintptr_t headers, long count) {
  const auto records = read_records(thread, headers, count);
  if (!records || !records->has_gap) {
    return count;
  }
  uint64_t left = move_down(thread, records->filled, records->buffers);
  size_t record = records->first;
  for (auto size = records->sizes.begin(); left > 0 && thread.lives(); ++size, ++record) {
    const auto length = static_cast<uint32_t>(std::min(left, *size));
    (void)write_memory(thread.id(), headers + record * sizeof(mmsghdr) + offsetof(mmsghdr, msg_len),
                       std::as_bytes(std::span(&length, 1)));
    left -= std::min(left, *size);
  }
  return static_cast<long>(record);
}

}  // namespace spillway
