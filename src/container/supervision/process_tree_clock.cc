#include "container/supervision/process_tree_clock.h"

#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace spillway {

Result<ProcessTreeClock> ProcessTreeClock::start(pid_t process) {
  perf_event_attr task_clock{.type = PERF_TYPE_SOFTWARE,
                             .size = sizeof(perf_event_attr),
                             .config = PERF_COUNT_SW_TASK_CLOCK,
                             .inherit = 1};
  Fd counter(static_cast<int>(
      ::syscall(SYS_perf_event_open, &task_clock, process, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  if (!counter) {
    return errno_failure("perf_event_open");
  }
  return ProcessTreeClock(std::move(counter));
}

Duration ProcessTreeClock::used() const {
  int64_t nanoseconds = 0;
  (void)!::read(counter_.get(), &nanoseconds, sizeof nanoseconds);
  return std::chrono::nanoseconds(nanoseconds);
}

}  // namespace spillway
