#pragma once

#include "base/result.h"

namespace spillway::engine {

// A packaged host, or a trial, closes its login sessions to swap. From one of those that has no
// memory limit to escape, this moves the process to a scope of its own. Gives whether it has.
Result<bool> leave_closed_session();

}  // namespace spillway::engine
