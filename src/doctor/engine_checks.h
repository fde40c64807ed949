#pragma once

#include "container/cgroups/cgroup.h"
#include "doctor/findings.h"

namespace spillway::doctor {

// The checks that differ from one engine to the other.
struct EngineChecks {
  Findings (*kernel)();
  Findings (*privileges)();
  Findings (*cgroups)();
  Findings (*core_dumps)() = [] { return Findings(); };
  Findings (*container)(const Cgroup& cgroup, uint64_t limit);
};

}  // namespace spillway::doctor
