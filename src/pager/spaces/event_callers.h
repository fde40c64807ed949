#pragma once

#include <vector>

#include "container/procfs.h"
#include "pager/spaces/process_handle.h"

namespace spillway::pager {

// Finds the calls whose events are about to be read. An event does not name its thread, and reading
// it lets that go, so whatever has to happen before the call returns must begin earlier. It is for
// one stretch of reading, and needs the LayoutLock exclusively.
class EventCallers {
 public:
  struct Caller {
    pid_t process;
    pid_t thread;
    SleepingCall call;
  };

  explicit EventCallers(ProcessHandle& process) : process_(process) {}

  // For when a message has just been seen. `forks` have been read, and wait at the fork barrier.
  // Gives the threads that are asleep in mmap(), mremap() or madvise(), if the process has few.
  std::vector<Caller> before_read(size_t forks);
  void after_event() { --events_known_; }

 private:
  std::vector<pid_t> list_threads();

  ProcessHandle& process_;
  ptrdiff_t events_known_ = 0;  // Unread ones whose threads have been seen.
};

}  // namespace spillway::pager
