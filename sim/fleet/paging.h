#pragma once

#include "sim/fleet/storms.h"

namespace spillway::sim {

// Nothing fails: how fast the containers page, and how much of the uplinks and the pool that takes.
Figures measure_paging(Fleet& fleet);
// A rack loses its uplink for ten seconds: how many of its volumes' pages can be read meanwhile.
Figures cut_off_rack(Fleet& fleet);
// One donor in fifty stalls for 20 ms at a time: how fast the containers page, once they have had a
// few seconds to notice.
Figures stall_donors(Fleet& fleet);

}  // namespace spillway::sim
