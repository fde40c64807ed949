#pragma once

#include <cstdint>
#include <map>

#include "os/file.h"

namespace spillway::policy {

// How short of memory a container is.
struct Pressure {
  uint64_t limit = 0;  // The resident bytes at which its own threads have to reclaim.
  // The limit is cgroup v2's `memory.high`. The kernel holds only the container's own threads to
  // that, so whoever fetches for it has to.
  bool is_limit_soft = false;
  uint64_t swapped_bytes = 0;
  bool may_page_out = true;
};

// By the paths of their cgroups.
using Containers = std::map<Path, Pressure>;

}  // namespace spillway::policy
