#pragma once

// The kernel looks at which pages are in use only once a cgroup is full. By then all have been
// used, so its first victims are simply the oldest. Marking them all as unused beforehand lets it
// tell those that are still in use from those that are not. journal/swap-read-ahead.md has the
// gain.

#include "container/cgroups/cgroup.h"
#include "control/container_status.h"

namespace spillway::adviser {

// Whether the container has grown far enough, and the kernel has not yet begun by itself.
bool is_time_to_start_aging(const ContainerStats& stats);

// For the private memory of every process in the cgroup. No page leaves. It can wait for the swap
// device.
void mark_pages_unused(const Cgroup& cgroup);

}  // namespace spillway::adviser
