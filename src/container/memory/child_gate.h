#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "container/cgroups/freezer_cgroup.h"
#include "container/memory/userfaultfd.h"

namespace spillway {

// Stops a forked child before its first instruction, so that its memory's flags show what the fork
// saw. The child has no process yet when we hear of it. But for glibc the kernel stores its id in a
// page that we can write-protect, and any other child can be forked into a FreezerCgroup.
class ChildGate {
 public:
  // For a fork that is waiting at a userfaultfd. `parents` are the processes that share the memory.
  // All their threads but `helper` should be about to stop.
  static ChildGate close(const Userfaultfd& child, std::span<const pid_t> parents, pid_t helper);

  // Says why not, if the child may have run.
  Status has_stopped(pid_t child) const;
  // For when the child needs memory that only its parent's helper can free.
  void release_parents() const;
  void open(const Userfaultfd& child);

 private:
  bool protect(const Userfaultfd& child, uintptr_t address);
  void keep(Result<FreezerCgroup> freezer);

  Status protection_suffices_;  // Whether write protection is enough.
  std::vector<Range> protected_;
  std::vector<Range> borrowed_;  // Registered only for this.
  std::vector<FreezerCgroup> freezers_;
};

}  // namespace spillway
