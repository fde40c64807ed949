#pragma once

#include "swap/write_gate.h"

namespace spillway::swap {

// A thread can wait for the swap device where no signal reaches it. So a killed process
// cannot end and free its pages, and the removal of a cgroup that is being reclaimed from blocks
// all others. This starts a thread that looks for both while writes stand still, and then has those
// fail. `terms` must last until the process exits.
void start_freeing_stuck_endings(WriteTerms& terms);

}  // namespace spillway::swap
