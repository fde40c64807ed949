#pragma once

#include "limits/label.h"

// Opening swap to a container that asks for it, and closing it again. Each is done once.
namespace spillway::limits {

// Fails, with the remedy, if a cgroup above this one forbids swap.
Status check_swap_is_allowed_above(const Path& cgroup);

// Labels the cgroup, and gives it an `allowance` of swap. Without one, it keeps its own. Of a job
// of `run` the label says all. No write waits for reclaim.
Status opt_in(const Cgroup& cgroup, Label label, std::optional<uint64_t> allowance);

// Gives the cgroup back the settings that it had, and removes its label. Pages that are in swap
// stay there until they are touched. Fails, and changes nothing, if they would not fit its limit.
Status opt_out(const Cgroup& cgroup);

}  // namespace spillway::limits
