#pragma once

#include "sim/fleet/storms.h"

namespace spillway::sim {

// Nothing fails: how fast the containers page out, and what each of those bytes costs.
Figures measure_disks(Fleet& fleet);

}  // namespace spillway::sim
