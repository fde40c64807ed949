#pragma once

#include "engine/options.h"

namespace spillway::engine {

// Runs the command in a new cgroup until all that it started has ended, and writes any report.
// Gives the wait status that our own caller should see. It blocks signals for good, and needs the
// process to have no thread that takes them.
Result<int> run(const RunOptions& options);

}  // namespace spillway::engine
