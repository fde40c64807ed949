#pragma once

#include "base/result.h"

namespace spillway::swap {

// Fails, with the remedy, for each cgroup whose pages in swap would not fit its limit. To make room
// for those, swapoff kills the cgroup's processes, or fails with ENOMEM. A paged container
// counts with the limit that it gets meanwhile.
Status check_pages_fit_their_cgroups();
// The same if no limit is raised, and no more than `returning_bytes` come back.
Status check_pages_fit_present_limits(uint64_t returning_bytes);

}  // namespace spillway::swap
