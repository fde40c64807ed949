#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "base/clock.h"
#include "pager/process/exit_notices.h"

namespace spillway::pager {

// A process ends with the status of its last thread, which is the helper. That must therefore take
// the status of the program's last, and the kernel keeps only the first one's. So this hears of the
// exits of all threads in the processes that it watches. Not thread-safe.
class LastExits {
 public:
  // Call it before the process gets its helper.
  void watch(pid_t process);
  void forget(pid_t process);
  // Takes in what has come. Call it often: the kernel keeps only some thousands.
  void collect();

  // The wait status of the thread that has exited last. Nothing if the pager hears of none, as
  // outside the host's namespaces, or has missed some.
  std::optional<int> status_of(pid_t process) const;

 private:
  Result<ExitNotices> notices_ = failure("no process is watched yet");
  std::map<pid_t, std::optional<int>> statuses_;
};

// The processor time of all threads but the first and the helper, including those that have ended.
std::optional<Duration> time_of_other_threads(pid_t process, pid_t helper);
// The same if all those have ended, as an exec ends a helper, and the first is stopped. Else zero.
Duration time_of_earlier_threads(pid_t process, pid_t helper);

}  // namespace spillway::pager
