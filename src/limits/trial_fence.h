#pragma once

#include "base/result.h"
#include "os/file.h"

// `cluster up` has no package to close systemd's slices to swap on cgroup v2, so its swap does that
// for as long as it is on. See journal/bug-991-modelled-swap-paged-bystanders.md.
namespace spillway::limits {

// Gives the host's services, sessions and machines MemorySwapMax=0, unless they have their own. The
// slice that the trial was started in stays open if its jobs may not leave it.
Status close_host_units();
// Does nothing unless they have been closed in that way.
void reopen_host_units();

// Whether the cgroup is in user.slice, with no memory limit on it or above it. A job may leave such
// a one.
bool is_unlimited_session(const Path& cgroup);

}  // namespace spillway::limits
