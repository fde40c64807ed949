#pragma once

#include <nlohmann/json.hpp>

#include "sim/fleet/fleet.h"

namespace spillway::sim {

// Each of these runs the fleet until it is whole again, and returns its figures. A herd comes
// first, since it starts the containers.
using Figures = nlohmann::ordered_json;

Figures herd(Fleet& fleet);
// A rack loses power when the herd has spilled about a third.
Figures herd_with_rack_loss(Fleet& fleet);

// Nothing happens but churn: the control traffic and the balance.
Figures calm(Fleet& fleet);
// The donor that has lent the most takes it all back, while a tenth of its borrowers are paused.
Figures reclaim_fullest(Fleet& fleet);
// One donor takes back 40 GB from 500 new borrowers, of which a tenth are paused. It needs no herd.
Figures reclaim_from_500(Fleet& fleet);
// A tenth of the donors take everything back at the same instant.
Figures reclaim_tenth(Fleet& fleet);
// A rack loses power, stays silent until all is repaired, and then comes back empty.
Figures rack_loss(Fleet& fleet);
// The same for a zone. In a fleet without zones, it is every tenth rack.
Figures zone_loss(Fleet& fleet);

// Reads every page back, and counts all that has gone wrong since the start. It comes last.
Figures audit(Fleet& fleet);

}  // namespace spillway::sim
