// Preloaded into a pager, stalls it between evicting pages and giving them their markers, so that a
// change of layout often comes in between.

#include <linux/ioctl.h>
#include <linux/userfaultfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>

extern "C" int ioctl(int descriptor, unsigned long request, void* argument) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::microseconds kStall(2000);
  thread_local Clock::time_point last;
  const bool marks =
      request == UFFDIO_WRITEPROTECT &&
      static_cast<uffdio_writeprotect*>(argument)->mode == UFFDIO_WRITEPROTECT_MODE_WP;
  if (marks && Clock::now() - last > kStall / 10) {  // Once for each batch.
    usleep(kStall.count());
  }
  const auto result = static_cast<int>(syscall(SYS_ioctl, descriptor, request, argument));
  last = marks ? Clock::now() : last;
  return result;
}
