#pragma once

#include <optional>

#include "base/clock.h"
#include "container/cgroups/cgroup.h"

namespace spillway {

// The few seconds for which a stopped `run` is resumed so that a local loan can leave. Its shell
// takes the job for running meanwhile, and so would not resume the rest of it. Not thread-safe.
class LoanInterlude {
 public:
  explicit LoanInterlude(const Cgroup& job) : job_(job) {}

  void begin();
  // Somebody has resumed the job itself.
  void cancel() { until_.reset(); }
  bool is_on() const { return until_.has_value(); }

  // Call it often while it is on. It resumes the job after an `fg`, or in the end stops this
  // process again if the job is still stopped.
  void review();

 private:
  const Cgroup& job_;
  std::optional<Instant> until_;
  bool began_in_foreground_ = false;
};

}  // namespace spillway
