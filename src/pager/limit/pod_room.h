#pragma once

#include "base/clock.h"
#include "container/cgroups/cgroup.h"

namespace spillway::pager {

// Files that an earlier container has left in a memory-backed volume count against the pod's limit,
// where the kernel would kill, and against no container's. This finds how much they leave for one
// container. Not thread-safe.
class PodRoom {
 public:
  explicit PodRoom(const Cgroup& container) : container_(container) {}

  // At most `configured`, and otherwise more than what is `unpageable`, for which the pod may well
  // have room. It looks at the pod about once a second.
  uint64_t review(uint64_t configured, uint64_t unpageable, Instant now);

 private:
  void look();

  const Cgroup& container_;
  Instant looked_at_{};
  uint64_t pod_limit_ = 0;  // Zero if it has none.
  uint64_t others_limits_ = 0;
  uint64_t left_behind_ = 0;
  uint64_t last_seen_ = UINT64_MAX;
};

}  // namespace spillway::pager
