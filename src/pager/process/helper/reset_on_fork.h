#pragma once

#include <sys/types.h>

#include <optional>

#include "container/thread_handle.h"
#include "os/threads.h"

namespace spillway {

// A SCHED_DEADLINE thread can make another only if that is to be an ordinary one. This says so of a
// stopped thread for as long as it exists, and does nothing to one of any other class. It needs
// CAP_SYS_NICE.
class ResetOnFork {
 public:
  explicit ResetOnFork(pid_t stopped_thread);
  ResetOnFork(const ResetOnFork&) = delete;
  ~ResetOnFork();

 private:
  std::optional<ThreadHandle> changed_;  // If it dies meanwhile, its id may go to another.
  SchedulingAttributes original_;
};

}  // namespace spillway
