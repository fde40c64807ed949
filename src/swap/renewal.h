#pragma once

#include "base/result.h"

// Renewing an area is turning it off and on again. Its live pages move to the other areas, and the
// kernel then discards all of it. So dead pages go that no sweep can free. See docs/sweep.md.
namespace spillway::swap {

// Renews every area, some at a time. SIGTERM or the death of the parent stops it, with all on.
Status renew_areas();

// If so, an area may be off for a moment.
bool is_renewing();

// Returns once no renewal runs. The caller holds folder::lock(), which keeps another from starting.
Status end_renewal();

}  // namespace spillway::swap
