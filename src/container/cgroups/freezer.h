#pragma once

#include <set>

#include "container/cgroups/cgroup.h"

namespace spillway {

// Freezes the processes of a memory cgroup. On version 1 the freezer is another hierarchy, so they
// are moved to a cgroup beneath the one that they have there, until they are thawed. Any process
// can thaw what another has frozen.
class Freezer {
 public:
  // Version 1's freezer holds back even SIGKILL, so version 2's is used instead,
  // where the host has mounted that beside it.
  explicit Freezer(const Cgroup& cgroup) : cgroup_(cgroup) {}

  // A call that has begun runs on, but its thread is frozen before it returns.
  Status freeze();
  void thaw();

 private:
  Status move_and_freeze(std::string_view hierarchy);

  const Cgroup& cgroup_;
  std::set<Path> made_;  // Those that have emptied cannot be found through their processes.
};

}  // namespace spillway
