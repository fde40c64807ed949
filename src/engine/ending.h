#pragma once

#include "container/cgroups/cgroup.h"

namespace spillway::engine {

// A page that was being written when its process ended stays in the swap cache, and so keeps its
// slot and its room on donors, until it is reclaimed. Nothing else reclaims an empty cgroup.
void drop_dead_swap_cache(const Cgroup& cgroup);

}  // namespace spillway::engine
