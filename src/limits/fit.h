#pragma once

#include <cstdint>

#include "container/cgroups/cgroup.h"
#include "limits/usage.h"

// Whether the pages that are in swap could come home. For those that do not fit their cgroup's
// limit, swapoff kills the cgroup's processes, or fails with ENOMEM. The error names each such
// cgroup, and the remedy.
namespace spillway::limits {

// What the cgroup would be charged with all its pages home, once the kernel had dropped all that it
// can.
uint64_t room_needed_by(const Cgroup& cgroup, const Usage& usage);

// If all come home, after lift_all_holds(). Those that do not fit may go on to other swap areas, if
// those have ample room. Pages that are there already stay, so `returning_bytes` bounds the rest.
Status check_pages_fit_their_cgroups(uint64_t room_elsewhere = 0,
                                     uint64_t returning_bytes = UINT64_MAX);

// If no more than `returning_bytes` do, and nothing is lifted.
Status check_pages_fit_present_limits(uint64_t returning_bytes);

Status check_pages_fit_own_limit(const Cgroup& cgroup);

// If those of this cgroup do, and no others: whether they fit the limits above and beneath its own.
Status check_pages_fit_limits_around(const Path& cgroup);

// Whether some cgroup with processes relies on a swap allowance, though it may have no page out.
bool is_any_allowance_in_use();

}  // namespace spillway::limits
