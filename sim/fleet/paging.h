#pragma once

#include "sim/fleet/storms.h"

namespace spillway::sim {

// Nothing fails: how fast the containers page, and how much of the uplinks and the pool that takes.
Figures measure_paging(Fleet& fleet);

}  // namespace spillway::sim
