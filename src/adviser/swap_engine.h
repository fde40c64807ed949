#pragma once

#include <memory>

#include "engine/engine.h"

namespace spillway::adviser {

// `run` and `attach` on a host whose kernel does the paging. They hand the cgroup to the agent's
// adviser, and put nothing inside the container.
std::unique_ptr<engine::Engine> make_engine();

}  // namespace spillway::adviser
