#pragma once

#include "limits/label.h"
#include "limits/usage.h"

// What a paged container needs on cgroup v1 alone.
namespace spillway::limits {

// With 1 the kernel drops all page cache before it swaps. With 0 it would never swap.
constexpr const char* kSwappinessWhileItFits = "1";
constexpr const char* kSwappinessOnceFull = "60";

// Has the threads that oom_kill_disable has put to sleep try again. The kernel wakes them when a
// page is freed or a limit rises, but not when a page has gone to swap.
void wake_oom_waiters(const Cgroup& cgroup, const Charges& charges);

// A cgroup copies its parent's settings when it is made. This gives those inside a container its
// present swappiness, and has the kernel kill as before at any limit of their own.
void update_nested_cgroups(const Cgroup& cgroup, const Label& label);

}  // namespace spillway::limits
