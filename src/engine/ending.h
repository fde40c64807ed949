#pragma once

#include "container/cgroups/cgroup.h"

namespace spillway::engine {

// One try to reclaim all that a cgroup is charged for. It can wait for the swap device.
void reclaim_all(const Path& cgroup, int version, uint64_t usage);

// Reclaims a cgroup whose processes have ended: see Cgroup::has_unmapped_swap_cache(). Returns
// false if it has given up because the writes stand still. Of a job, the agent reclaims the rest.
bool drop_dead_swap_cache(const Cgroup& cgroup);

}  // namespace spillway::engine
