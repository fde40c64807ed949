#pragma once

#include <cstdint>

#include "base/result.h"

// Runtimes size their heaps and caches from their cgroup's files. This mounts read-only
// files over those, in the container's mount namespace alone, so that it reads `bytes` as its
// memory limit. What the kernel enforces, and what the host reads, stay as they are.
//
// It changes the caller's namespaces for good, and needs it to have one thread.
namespace spillway {

// For a process that has entered its cgroup and is about to exec. It gets a mount namespace of its
// own, and on cgroup v2 a cgroup namespace too.
Status show_limit_to_self(int cgroup_version, uint64_t bytes);

}  // namespace spillway
