#pragma once

#include <vector>

#include "os/file.h"

namespace spillway::swap {

// Succeeds only if no living process has a page in swap: of its own memory, or of a tmpfs file that
// it maps or has open. Those in or beneath the cgroups `ignored` do not count. The error names the
// first such process, or one that could not be examined.
Status check_no_process_needs_swap(const std::vector<Path>& ignored);

}  // namespace spillway::swap
