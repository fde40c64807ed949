#include "container/memory/remote_pin.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include "os/threads.h"

namespace spillway {

void RemotePin::Unmap::operator()(void* page) const {
  ::munmap(page, kPageSize);
}

Result<RemotePin> RemotePin::take(pid_t thread, Range range) {
  CHECK(range.bytes() <= kHugePageSize);  // The kernel pins only so much at a time.
  void* page = ::mmap(nullptr, kPageSize, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) {
    return errno_failure("map a page");
  }
  RemotePin pin;
  pin.destination_.reset(page);
  TRY_ASSIGN(pin.stall_, Userfaultfd::for_own_faults());
  TRY(pin.stall_.register_range(Range::of_pages(reinterpret_cast<uintptr_t>(page), 1)));
  pin.read_ = start_task("pin", [=] {
    const iovec local{page, 1};
    const iovec remote{reinterpret_cast<void*>(range.start), range.bytes()};
    ::process_vm_readv(thread, &local, 1, &remote, 1, 0);
  });
  for (pollfd stalled{pin.stall_.fd().get(), POLLIN}; ::poll(&stalled, 1, 1) <= 0;) {
    if (pin.read_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      return failure("cannot pin {:#x} in process {}", range.start, thread);
    }
  }
  return pin;
}

}  // namespace spillway
