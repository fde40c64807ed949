#pragma once

#include "container/cgroups/delegation.h"

namespace spillway::adviser {

// Where `run` puts its job under the swap engine. On cgroup v2, swap must be open to all of a job's
// ancestors, and pages stay charged to a cgroup when their process moves out. So a job cannot be
// inside a cgroup that has other processes, unless those are paged already.
Result<Delegation> place_job(const Path& own_cgroup);

// For the agent. Fails if place_job() had no way out of such a cgroup, as at the top of a cgroup
// namespace.
Status check_placement(const Path& job);

}  // namespace spillway::adviser
