#pragma once

#include "adviser/usage.h"
#include "container/cgroups/cgroup.h"

namespace spillway::adviser {

// Tells whether a container has been waiting a second or more for a page to come back from swap.
class PageInWatch {
 public:
  // Once a second, it looks at the threads of a container that has pages out and has got none back.
  bool is_stalled(const Cgroup& cgroup, const Usage& usage, Instant now);

 private:
  uint64_t major_faults_ = 0;
  Instant checked_at_{};
  bool is_stalled_ = false;
};

}  // namespace spillway::adviser
