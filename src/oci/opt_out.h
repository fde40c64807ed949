#pragma once

#include "base/result.h"
#include "os/file.h"

// The hook's note to `attach_under` that a container says spillway.enable=false. It is an attribute
// of the container's cgroup, so every later agent sees it, and it ends with the cgroup.
namespace spillway::oci {

Status mark_opted_out(const Path& cgroup);
void unmark_opted_out(const Path& cgroup);
bool has_opted_out(const Path& cgroup);

}  // namespace spillway::oci
