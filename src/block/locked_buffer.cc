#include "block/locked_buffer.h"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <vector>

namespace spillway::block {
namespace {

std::mutex reserve_mutex;
std::vector<LockedBuffer> reserved_buffers;

Result<LockedBuffer> map_locked_buffer() {
  const size_t size = kLockedBufferBytes;
  void* const start = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
  if (start == MAP_FAILED) {
    return errno_failure("lock {} of buffers in memory", format_size(size));
  }
  ::madvise(start, size, MADV_POPULATE_WRITE);  // MAP_LOCKED does not, after MCL_ONFAULT.
  ::madvise(start, size, MADV_DONTFORK);
  ::madvise(start, size, MADV_DONTDUMP);
  ::syscall(SYS_mbind, start, size, MPOL_LOCAL, nullptr, 0, 0);
  return LockedBuffer(static_cast<std::byte*>(start), {size});
}

}  // namespace

void UnmapBuffer::operator()(std::byte* start) const {
  ::munmap(start, size);
}

Result<LockedBuffer> map_without_faults(size_t size) {
  CHECK(size <= kLockedBufferBytes);
  if (const std::lock_guard lock(reserve_mutex); !reserved_buffers.empty()) {
    LockedBuffer buffer = std::move(reserved_buffers.back());
    reserved_buffers.pop_back();
    return buffer;
  }
  return map_locked_buffer();
}

Status reserve_locked_buffers(size_t count) {
  const std::lock_guard lock(reserve_mutex);
  while (reserved_buffers.size() < count) {
    TRY_ASSIGN(LockedBuffer buffer, map_locked_buffer());
    reserved_buffers.push_back(std::move(buffer));
  }
  return {};
}

}  // namespace spillway::block
