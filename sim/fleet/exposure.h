#pragma once

#include <nlohmann/json.hpp>

#include "sim/fleet/fleet.h"

namespace spillway::sim {

// What failures beyond the promise would cost, if they struck at one instant, with the pages where
// the volumes have put them now. Each kind of failure is drawn many times; nothing is harmed.
// Containers on the failed hosts are left out, since they die with them.
nlohmann::ordered_json measure_exposure(Fleet& fleet);

}  // namespace spillway::sim
