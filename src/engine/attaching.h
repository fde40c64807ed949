#pragma once

#include <csignal>
#include <functional>

#include "base/pod_container.h"
#include "engine/options.h"

namespace spillway::engine {

// What to call a container in the log and the status. `given` may be empty.
std::string container_name(std::string given, const PodContainer& pod, const Path& cgroup);

// The cgroup's limit. It is an error to have none.
Result<uint64_t> limit_of(const Cgroup& cgroup);

// Has a container paged until it ends or a signal has it let go. Calls `attached` once it is. It
// blocks signals for good, and needs the process to have no thread that takes them.
Status attach(const AttachOptions& options, const std::function<void()>& attached);

}  // namespace spillway::engine
