#pragma once

#include "doctor/engine_checks.h"
#include "doctor/findings.h"
#include "os/file.h"

namespace spillway::doctor {

// Whether the running container in this memory cgroup can be paged, and if not, why. It only reads
// /proc and the cgroup, so it misses the obstacles that only an attempt to attach would show.
Findings check_container(const Path& cgroup, const EngineChecks& engine);

Findings check_container_for_swap(const Cgroup& cgroup, uint64_t limit);

}  // namespace spillway::doctor
