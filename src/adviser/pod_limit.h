#pragma once

#include "os/file.h"

namespace spillway::adviser {

// A pod's cgroup is given the sum of its containers' limits, and the kernel kills there. This keeps
// it higher by what the totals of its paged containers add, so that each is held by its own cgroup.
// With none left, the pod has its owner's limit again. Call it after any change, from any process.
void fit_pod_limit(const Path& pod);

}  // namespace spillway::adviser
