#include "pager/process/memory/remote_pin.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <mutex>

#include "os/threads.h"

namespace spillway {
namespace {

std::mutex pin_count_mutex;
int pin_count = 0;

void count_pins(int change) {
  const std::lock_guard lock(pin_count_mutex);
  pin_count += change;
}

}  // namespace

void RemotePin::Unmap::operator()(void* page) const {
  ::munmap(page, kPageSize);
  count_pins(-1);
}

bool RemotePin::while_there_is_none(const std::function<void()>& stop) {
  const std::lock_guard lock(pin_count_mutex);
  if (pin_count == 0) {
    stop();
  }
  return pin_count == 0;
}

Result<RemotePin> RemotePin::take(pid_t thread, Range range) {
  CHECK(range.bytes() <= kHugePageSize);  // The kernel pins only so much at a time.
  void* page = ::mmap(nullptr, kPageSize, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) {
    return errno_failure("map a page");
  }
  count_pins(1);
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
