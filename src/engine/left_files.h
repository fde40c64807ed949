#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "base/result.h"

namespace spillway::engine {

// Brings back from swap the tmpfs files that these processes see or have open. Nothing tells whose
// a page in swap is, so it leaves any file that has more than `most_bytes` there, and stops once it
// has read several times that. Fails unless it has seen that no such file, and no System V segment,
// has a page left in swap. It waits for the swap device.
Status swap_in_tmpfs_files(const std::vector<pid_t>& processes, uint64_t most_bytes);

}  // namespace spillway::engine
