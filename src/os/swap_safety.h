#pragma once

#include "base/result.h"

namespace spillway {

// For a process that is to hold its own host's swap: none of its pages is ever swapped out,
// none of its allocations waits for I/O, and those that its heap cannot serve may use part of the
// kernel's reserve. Call it before any thread is started.
Status stay_out_of_swaps_way();

}  // namespace spillway
