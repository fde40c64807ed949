#pragma once

#include <map>
#include <set>

#include "base/clock.h"
#include "container/cgroups/cgroup.h"

namespace spillway {

// Keeps the OOM killer off a cgroup's processes until it is lowered or destroyed. A system call
// that then meets the limit of cgroup v2 is cut short, as on v1, where it would have got a process
// killed. Each such call leaves a report in the kernel's log, so the processes should be stopped
// meanwhile. Without CAP_SYS_RESOURCE it does nothing.
class OomShield {
 public:
  explicit OomShield(const Cgroup& cgroup);
  OomShield(const OomShield&) = delete;
  ~OomShield();

  // Covers the processes that have come since, or all if it has been lowered.
  void extend();
  // Puts the scores back. Call it again and again until is_gone(), for the sake of children that
  // have inherited the immunity and turn up later.
  void lower(Instant now);
  bool is_raised() const { return raised_; }
  bool is_gone(Instant now) const { return !raised_ && now >= watch_until_; }

 private:
  bool restore_newcomers(Instant now);
  int usual_score_of(pid_t process) const;

  const Cgroup& cgroup_;
  bool raised_ = false;
  std::map<pid_t, int> scores_;  // As they were, or as they would have been inherited.
  std::set<pid_t> restored_;
  Instant watch_until_{};
  Instant next_look_at_{};
};

}  // namespace spillway
