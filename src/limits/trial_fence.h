#pragma once

#include "base/result.h"
#include "os/file.h"

// `cluster up` has no package to close systemd's slices to swap on cgroup v2, so its swap does that
// for as long as it is on. See journal/bug-991-modelled-swap-paged-bystanders.md.
namespace spillway::limits {

// Gives the host's services, sessions and machines MemorySwapMax=0, unless they have their own.
Status close_host_units();
// Does nothing unless they have been closed in that way.
void reopen_host_units();

// Where a caller in the cgroup `own` makes that of its job: inside it, unless it has been closed in
// that way, and no limit on memory lies above it. Then it is at the top.
Path parent_for_job(const Path& own);

}  // namespace spillway::limits
