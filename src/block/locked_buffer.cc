#include "block/locked_buffer.h"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/size.h"

namespace spillway::block {

void UnmapBuffer::operator()(std::byte* start) const {
  ::munmap(start, size);
}

Result<LockedBuffer> map_without_faults(size_t size) {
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

}  // namespace spillway::block
