#pragma once

#include "swap/settings.h"

namespace spillway::swap {

// About how many more bytes of pages the areas could store just now. It asks the agent, and the
// donors too unless local disk has room for `wanted`. Blocks, and fails if the agent is away.
Result<uint64_t> estimate_pool_room(const Settings& settings, uint64_t wanted);

}  // namespace spillway::swap
