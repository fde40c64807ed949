#include "swap/version1_fence.h"

#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"

namespace spillway::swap {
namespace {

constexpr const char* kOwnSwappiness = "trusted.spillway.closed";

void close_to_swap(const Path& cgroup) {
  const std::string own = read_setting(cgroup / kSwappiness);
  if (!own.empty() && write_attribute(cgroup, kOwnSwappiness, own)) {
    (void)write_file(cgroup / kSwappiness, "0");
  }
}

// One that was made meanwhile has copied its parent's zero. What an owner has written since stays.
void reopen_to_swap(const Path& cgroup) {
  if (read_setting(cgroup / kSwappiness) == "0") {
    (void)write_file(
        cgroup / kSwappiness,
        read_attribute(cgroup, kOwnSwappiness).value_or(read_setting(cgroup / ".." / kSwappiness)));
  }
  remove_attribute(cgroup, kOwnSwappiness);
}

}  // namespace

Status close_version1_cgroups() {
  return host_has_cgroup_v2() ? Status()
                              : for_each_cgroup(root_of_cgroups("memory"), close_to_swap);
}

void reopen_version1_cgroups() {
  const Path root = root_of_cgroups("memory");
  if (!host_has_cgroup_v2() && read_attribute(root, kOwnSwappiness)) {
    (void)for_each_cgroup(root, reopen_to_swap);
  }
}

}  // namespace spillway::swap
