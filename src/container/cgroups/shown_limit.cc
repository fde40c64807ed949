#include "container/cgroups/shown_limit.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <set>

#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"

namespace spillway {
namespace {

// A container's own volumes may lie along any path in its mount namespace, and it can change them
// at any moment. So a path is followed once, through no symlink, and must lead into a cgroup file
// system; all else is done by descriptor. Empty if there is no such folder.
Result<Fd> open_cgroup_folder(const Path& path) {
  const open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  Fd folder(static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
  if (!folder && (errno == ENOENT || errno == ELOOP || errno == ENOTDIR)) {
    return Fd();
  }
  struct statfs kind {};
  if (!folder || ::fstatfs(folder.get(), &kind) < 0) {
    return errno_failure("open {}", path.string());
  }
  const bool is_cgroup = kind.f_type == CGROUP_SUPER_MAGIC || kind.f_type == CGROUP2_SUPER_MAGIC;
  return is_cgroup ? std::move(folder) : Fd();
}

bool mount_on(const Fd& mount, const Fd& target) {
  constexpr unsigned kByDescriptors = MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH;
  return ::move_mount(mount.get(), "", target.get(), "", kByDescriptors) == 0;
}

// umount2() takes no descriptor.
bool unmount(const Fd& mount) {
  const Fd before(::open(".", O_PATH | O_DIRECTORY | O_CLOEXEC));
  return before && ::fchdir(mount.get()) == 0 && ::umount2(".", MNT_DETACH) == 0 &&
         ::fchdir(before.get()) == 0;
}

// A read-only mount of one file with these contents, not yet attached anywhere. Before Linux 6.15
// only an attached mount can be cloned, so a tmpfs covers the folder `scratch` for a moment.
Result<Fd> detached_file(const Fd& scratch, std::string_view contents) {
  constexpr const char* kName = "limit";
  const Fd context(::fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!context || ::fsconfig(context.get(), FSCONFIG_SET_STRING, "source", "spillway", 0) < 0 ||
      ::fsconfig(context.get(), FSCONFIG_SET_STRING, "mode", "700", 0) < 0 ||
      ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) < 0) {
    return errno_failure("make a tmpfs");
  }
  const Fd tmpfs(::fsmount(context.get(), FSMOUNT_CLOEXEC,
                           MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOEXEC));
  Fd file(tmpfs ? ::openat(tmpfs.get(), kName, O_WRONLY | O_CREAT | O_CLOEXEC, 0) : -1);
  if (!file || ::fchmod(file.get(), 0444) < 0 ||
      ::write(file.get(), contents.data(), contents.size()) != std::ssize(contents)) {
    return errno_failure("write a file in a tmpfs");
  }
  file.reset();
  Fd tree(mount_on(tmpfs, scratch)
              ? ::open_tree(tmpfs.get(), kName, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)
              : -1);
  mount_attr read_only{.attr_set = MOUNT_ATTR_RDONLY};
  if (!tree || ::mount_setattr(tree.get(), "", AT_EMPTY_PATH, &read_only, sizeof read_only) < 0 ||
      !unmount(tmpfs)) {
    return errno_failure("make a mount of one file");
  }
  return tree;
}

Status cover_if_present(const Fd& folder, const char* name, std::string_view contents) {
  const Fd file(::openat(folder.get(), name, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (!file) {
    return errno == ENOENT ? Status() : errno_failure("open the cgroup's {}", name);
  }
  TRY_ASSIGN(const Fd cover, detached_file(folder, contents));
  return mount_on(cover, file) ? Status() : errno_failure("mount a file over {}", name);
}

// Some runtimes follow /proc/self/cgroup, and some read only the top of the mount. Several take the
// lesser of memory.max and memory.high, which holds the resident size.
Status cover_limits(const std::vector<CgroupMount>& mounts, uint64_t bytes) {
  const std::string limit = fmt::format("{}\n", bytes);
  for (const CgroupMount& mount : mounts) {
    TRY_ASSIGN(const Fd top, open_cgroup_folder(mount.point));
    if (!top) {
      continue;  // Another mount hides it.
    }
    // Or the new mounts could propagate to the host. EINVAL: it is hidden by a wider cgroup mount.
    mount_attr slave{.propagation = MS_SLAVE};
    if (::mount_setattr(top.get(), "", AT_EMPTY_PATH | AT_RECURSIVE, &slave, sizeof slave) < 0) {
      if (errno == EINVAL) {
        continue;
      }
      return errno_failure("make {} a slave mount", mount.point.string());
    }
    for (const Path& path : std::set{mount.point / "", mount.cgroup / ""}) {
      TRY_ASSIGN(const Fd folder, open_cgroup_folder(path));
      if (folder) {
        TRY(cover_if_present(folder, "memory.limit_in_bytes", limit));
        TRY(cover_if_present(folder, "memory.max", limit));
        TRY(cover_if_present(folder, "memory.high", "max\n"));
      }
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

}  // namespace spillway
