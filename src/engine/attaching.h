#pragma once

// The steps of `attach` that need no agent.

#include <csignal>
#include <functional>

#include "base/pod_container.h"
#include "engine/options.h"

namespace spillway::engine {

// What to call a container in the log and the status. `given` may be empty.
std::string container_name(std::string given, const PodContainer& pod, const Path& cgroup);

// The cgroup's limit. It is an error to have none.
Result<uint64_t> limit_of(const Cgroup& cgroup);

// Gives the signals that ask `attach` to let go.
sigset_t block_stop_signals();

struct Attachment {
  std::function<bool()> is_empty;
  std::function<Status()> let_go;  // If it fails, the container is paged as before.
};

// Returns when the container has ended, or has been let go.
void serve(const Cgroup& cgroup, const Attachment& attachment, const sigset_t& stop_signals);

}  // namespace spillway::engine
