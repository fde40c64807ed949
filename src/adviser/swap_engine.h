#pragma once

#include <functional>

#include "engine/options.h"

namespace spillway::adviser {

// `run` and `attach`. They hand the cgroup to the agent's adviser, and put nothing inside the
// container. Both block signals for good, and need the process to have no thread that takes them.

// Runs the command in a new cgroup until all that it started has ended, and writes any report.
// Gives the wait status that our own caller should see.
Result<int> run(const engine::RunOptions& options);

// Has a container paged until it ends or a signal has it let go. Calls `attached` once it is.
Status attach(const engine::AttachOptions& options, const std::function<void()>& attached);

}  // namespace spillway::adviser
