#pragma once

#include <future>
#include <memory>

#include "adviser/foreign_writes.h"
#include "container/cgroups/freezer.h"

namespace spillway::adviser {

// Freezes a container that can put no more into swap. Cgroup v1 would otherwise fail its system
// calls, and cgroup v2 would let it grow past its limit.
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
  // True once for each such thaw.
  bool take_order_to_end() { return std::exchange(was_told_to_end_, false); }
  // Returns once the container runs.
  void release();

  bool is_on() const { return state_ == kFreezing || state_ == kFrozen; }
  bool is_frozen() const { return state_ == kFrozen; }
  bool is_thawed() const { return state_ == kThawed; }
  // Cgroup v2 has one cgroup.freeze for this and for the owner's `pause`. The last to write has it.
  bool is_paused_by_owner() const { return is_thawed() && shares_freezer() && cgroup_.is_frozen(); }

 private:
  enum State : uint8_t { kThawed, kFreezing, kFrozen, kUnknown };

  bool shares_freezer() const { return cgroup_.version() == 2; }
  bool has_owner_written() { return owners_writes_ && owners_writes_->take(); }
  State freeze();
  State thaw();

  const Cgroup& cgroup_;
  Freezer freezer_;
  std::optional<ForeignWrites> owners_writes_;
  State state_;
  bool was_told_to_end_ = false;
  Instant next_check_{};
  std::future<State> change_;
};

}  // namespace spillway::adviser
