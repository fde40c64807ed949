#pragma once

#include <memory>

#include "engine/engine.h"

namespace spillway::pager {

// `run` and `attach` on a host whose engine is "userfaultfd": the calling process becomes the
// container's pager, with a volume of its own.
std::unique_ptr<engine::Engine> make_engine();

}  // namespace spillway::pager
