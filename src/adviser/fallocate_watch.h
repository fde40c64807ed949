#pragma once

#include "adviser/usage.h"
#include "container/cgroups/cgroup.h"

namespace spillway::adviser {

// Tells whether a container is in a large fallocate() of a memfd or a tmpfs file. The kernel swaps
// no page of such a call until it returns, and fails the call if reclaim finds nothing else.
// See journal/bug-370-one-large-fallocate.md.
class FallocateWatch {
 public:
  // It makes no system call unless shared memory that nobody has mapped is growing. Otherwise the
  // calling thread may visit the processors on which the container's threads run.
  bool is_running(const Cgroup& cgroup, const Usage& usage, uint64_t limit);

 private:
  pid_t caller_ = 0;
  uint64_t needed_before_ = 0;
};

}  // namespace spillway::adviser
