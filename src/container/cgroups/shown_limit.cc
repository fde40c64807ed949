#include "container/cgroups/shown_limit.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <set>

#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"

namespace spillway {
namespace {

// A read-only mount of one file with these contents, not yet attached anywhere. Before Linux 6.15
// only an attached mount can be cloned, so a tmpfs covers the directory `scratch` for a moment.
Result<Fd> detached_file(const Path& scratch, std::string_view contents) {
  if (::mount("spillway", scratch.c_str(), "tmpfs", MS_NOSUID | MS_NODEV | MS_NOEXEC, "") < 0) {
    return errno_failure("mount a tmpfs on {}", scratch.string());
  }
  const Path file = scratch / "limit";
  TRY(write_file(file, contents));
  Fd tree(::open_tree(AT_FDCWD, file.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  mount_attr read_only{.attr_set = MOUNT_ATTR_RDONLY};
  if (!tree || ::chmod(file.c_str(), 0444) < 0 ||
      ::mount_setattr(tree.get(), "", AT_EMPTY_PATH, &read_only, sizeof read_only) < 0 ||
      ::umount2(scratch.c_str(), MNT_DETACH) < 0) {
    return errno_failure("make a file to mount in {}", scratch.string());
  }
  return tree;
}

Status cover_if_present(const Path& mount_point, const Path& file, std::string_view contents) {
  if (::access(file.c_str(), F_OK) < 0) {
    return {};
  }
  // Or the new mounts could propagate to the host.
  if (::mount(nullptr, mount_point.c_str(), nullptr, MS_SLAVE, nullptr) < 0) {
    return errno_failure("make {} a slave mount", mount_point.string());
  }
  TRY_ASSIGN(const Fd tree, detached_file(file.parent_path(), contents));
  if (::move_mount(tree.get(), "", AT_FDCWD, file.c_str(), MOVE_MOUNT_F_EMPTY_PATH) < 0) {
    return errno_failure("mount a file over {}", file.string());
  }
  return {};
}

// Some runtimes follow /proc/self/cgroup, and some read only the top of the mount. Several take the
// lesser of memory.max and memory.high, which the pager sets.
Status cover_limits(const std::vector<CgroupMount>& mounts, uint64_t bytes) {
  const std::string limit = fmt::format("{}\n", bytes);
  for (const CgroupMount& mount : mounts) {
    for (const Path& folder : std::set{mount.point / "", mount.cgroup / ""}) {
      TRY(cover_if_present(mount.point, folder / "memory.limit_in_bytes", limit));
      TRY(cover_if_present(mount.point, folder / "memory.max", limit));
      TRY(cover_if_present(mount.point, folder / "memory.high", "max\n"));
    }
  }
  return {};
}

// The root cgroup of version 2 has no memory.max to cover. So, as in any container, the caller's
// own cgroup becomes the top of the mount.
Status make_own_cgroup_the_root(std::vector<CgroupMount>& mounts) {
  if (::unshare(CLONE_NEWCGROUP) < 0) {
    return errno_failure("make a cgroup namespace");
  }
  for (CgroupMount& mount : mounts) {
    if (::umount2(mount.point.c_str(), MNT_DETACH) < 0 ||
        ::mount("cgroup2", mount.point.c_str(), "cgroup2", MS_NOSUID | MS_NODEV | MS_NOEXEC, "") <
            0) {
      return errno_failure("mount the cgroup on {}", mount.point.string());
    }
    mount.cgroup = mount.point;
  }
  return {};
}

}  // namespace

Status show_limit_to_self(int cgroup_version, uint64_t bytes) {
  if (::unshare(CLONE_NEWNS) < 0 ||
      ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) < 0) {
    return errno_failure("make a mount namespace");
  }
  TRY_ASSIGN(auto mounts, cgroup_mounts_of(::getpid(), "memory"));
  if (cgroup_version == 2) {
    TRY(make_own_cgroup_the_root(mounts));
  }
  return cover_limits(mounts, bytes);
}

Status show_limit_to(pid_t process, uint64_t bytes) {
  const Path theirs = proc_path(process, "ns/mnt");
  if (std::error_code gone; std::filesystem::equivalent(theirs, "/proc/self/ns/mnt", gone)) {
    return failure("the container needs a mount namespace of its own to be shown its total");
  }
  TRY_ASSIGN(const auto mounts, cgroup_mounts_of(process, "memory"));
  TRY_ASSIGN(const Fd mount_namespace, open_file(theirs, O_RDONLY));
  if (::setns(mount_namespace.get(), CLONE_NEWNS) < 0) {
    return errno_failure("enter the container's mount namespace");
  }
  return cover_limits(mounts, bytes);
}

}  // namespace spillway
