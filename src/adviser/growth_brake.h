#pragma once

#include <future>
#include <memory>

#include "container/cgroups/freezer.h"

namespace spillway::adviser {

// Freezes a container that may put no more into swap. Cgroup v1 needs that: once its reclaim has
// given up, it can make a page fault wait, but it fails a system call.
//
// Freezing can take the kernel long, so a passing thread does it. Destroying this waits for that
// thread, and leaves the container as it is, for the next agent.
class GrowthBrake {
 public:
  // An earlier agent may have died halfway through freezing or thawing one that `may_be_frozen`.
  GrowthBrake(const Cgroup& cgroup, bool may_be_frozen)
      : cgroup_(cgroup), freezer_(cgroup), state_(may_be_frozen ? kUnknown : kThawed) {}

  // Call it again and again. It thaws for a moment when a process is sent a signal to end it,
  // since a frozen one cannot even be killed.
  void steer(bool wants_frozen, Instant now);
  // Returns once the container runs.
  void release();

  bool is_on() const { return state_ == kFreezing || state_ == kFrozen; }
  bool is_frozen() const { return state_ == kFrozen; }
  bool is_thawed() const { return state_ == kThawed; }

 private:
  enum State : uint8_t { kThawed, kFreezing, kFrozen, kUnknown };

  const Cgroup& cgroup_;
  Freezer freezer_;
  State state_;
  Instant next_check_{};
  std::future<State> change_;
};

}  // namespace spillway::adviser
