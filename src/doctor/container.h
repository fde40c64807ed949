#pragma once

#include "doctor/findings.h"
#include "os/file.h"

namespace spillway::doctor {

// Whether the running container in this memory cgroup can be paged, and if not, why. It only reads
// the cgroup.
Findings check_container(const Path& cgroup);

}  // namespace spillway::doctor
