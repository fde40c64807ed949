#pragma once

#include "adviser/reclaimers.h"

namespace spillway::swap {

// Keeps the paged containers to their limits while swapoff brings their pages back, with or without
// an agent. Cgroup v1 needs none of this, but version 2 throttles only a container's own threads.
class LimitKeeper {
 public:
  explicit LimitKeeper(const Path& agent_socket);

  // Reclaims from those that are full, and says whether the returning pages must wait for that.
  // Call it every few milliseconds.
  bool push_back(bool pages_can_leave);

 private:
  struct Container {
    std::shared_ptr<const Cgroup> cgroup;
    Instant fitted_at;
    uint64_t tolerated_bytes = 0;  // Waiting has not brought it under this.
  };

  std::vector<Container> containers_;
  adviser::Reclaimers reclaimers_;
};

}  // namespace spillway::swap
