#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "os/file.h"

namespace spillway {

// The directory of a process's cgroup in the hierarchy of this version 1 controller, or failing
// that, in the hierarchy of version 2.
Result<Path> cgroup_of(pid_t process, std::string_view controller = {});

struct CgroupMount {
  Path point;
  Path cgroup;  // At or beneath the mount point.
};
// Everywhere that the same cgroup appears in the process's own mount namespace.
Result<std::vector<CgroupMount>> cgroup_mounts_of(pid_t process, std::string_view controller);
// The top of the hierarchy, as this process sees it. Empty if it is not mounted.
Path root_of_cgroups(std::string_view controller);

}  // namespace spillway
