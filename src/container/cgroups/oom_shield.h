#pragma once

#include <map>

#include "container/cgroups/cgroup.h"

namespace spillway {

// Keeps the OOM killer off a cgroup's processes for as long as it exists. A system call that then
// meets the limit of cgroup v2 is cut short, as on v1, where it would have got a process killed.
// Each such call leaves a report in the kernel's log, so the processes should be stopped meanwhile.
// Without CAP_SYS_RESOURCE it does nothing.
class OomShield {
 public:
  explicit OomShield(const Cgroup& cgroup);
  OomShield(const OomShield&) = delete;
  ~OomShield();

  // Covers the processes that have come since.
  void extend();

 private:
  int usual_score_of(pid_t process) const;

  const Cgroup& cgroup_;
  bool raised_ = false;
  std::map<pid_t, int> scores_;  // As they were, or as they would have been inherited.
};

}  // namespace spillway
