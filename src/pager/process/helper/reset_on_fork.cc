#include "pager/process/helper/reset_on_fork.h"

#include <linux/sched.h>

namespace spillway {

// With the same reservation as before, the kernel changes only the flag.
ResetOnFork::ResetOnFork(pid_t stopped_thread) {
  if (::syscall(SYS_sched_getattr, stopped_thread, &original_, sizeof original_, 0) < 0 ||
      original_.policy != SCHED_DEADLINE || (original_.flags & SCHED_FLAG_RESET_ON_FORK) != 0) {
    return;
  }
  SchedulingAttributes wanted = original_;
  wanted.flags |= SCHED_FLAG_RESET_ON_FORK;
  Result<ThreadHandle> thread = ThreadHandle::open(stopped_thread);
  if (thread && ::syscall(SYS_sched_setattr, stopped_thread, &wanted, 0) == 0) {
    changed_ = *std::move(thread);
  }
}

ResetOnFork::~ResetOnFork() {
  if (changed_ && changed_->lives()) {
    ::syscall(SYS_sched_setattr, changed_->id(), &original_, 0);
  }
}

}  // namespace spillway
