#pragma once

#include <functional>
#include <optional>

#include "base/clock.h"
#include "container/cgroups/cgroup.h"

namespace spillway {

// Calls `stop` if every thread of this process is able to stop now, and returns whether it did.
using StopGuard = bool (*)(const std::function<void()>& stop);

inline bool stop_unconditionally(const std::function<void()>& stop) {
  stop();
  return true;
}

// The few seconds for which a stopped `run` is resumed so that a local loan can leave. Its shell
// takes the job for running meanwhile, and so would not resume the rest of it. Not thread-safe.
class LoanInterlude {
 public:
  LoanInterlude(const Cgroup& job, StopGuard stop_guard) : job_(job), stop_guard_(stop_guard) {}

  void begin();
  // Somebody has resumed the job itself.
  void cancel() { until_.reset(); }
  bool is_on() const { return until_.has_value(); }

  // Call it often while it is on. It resumes the job after an `fg`, or in the end stops this
  // process again if the job is still stopped.
  void review();

 private:
  const Cgroup& job_;
  const StopGuard stop_guard_;
  std::optional<Instant> until_;
  bool began_in_foreground_ = false;
};

}  // namespace spillway
