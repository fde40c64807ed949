#include "container/cgroups/cgroup_walk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <set>

#include "container/cgroups/hierarchy.h"

namespace spillway {
namespace {

Result<Fd> open_folder_at(const Fd& parent, const std::string& name) {
  Fd folder(::openat(parent.get(), name.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!folder) {
    return errno_failure("open the cgroup {}", name);
  }
  return folder;
}

bool has_children(const Path& cgroup) {
  struct stat status {};
  return ::stat(cgroup.c_str(), &status) == 0 && status.st_nlink > 2;
}

// With the files, which then fail to open as folders.
Result<std::vector<std::string>> names_in(const Path& cgroup) {
  std::vector<std::string> names;
  const auto entries = has_children(cgroup) ? list_folder(cgroup) : std::vector<Path>();
  if (!entries) {
    return entries.error().code == ENOENT ? Result<std::vector<std::string>>(names)
                                          : entries.error();
  }
  for (const Path& entry : *entries) {
    names.push_back(entry.filename());
  }
  return names;
}

// Calls `enter` for each cgroup beneath `top`, and `leave` with its parent once its children are
// done.
Status walk_beneath(const Path& top, const std::function<void(const Path&)>& enter,
                    const std::function<void(const Fd&, const std::string&)>& leave) {
  if (!has_children(top)) {
    return {};
  }
  TRY_ASSIGN(Fd current, open_file(top, O_PATH | O_DIRECTORY));
  // For each level down to the current one, the names that are left. The walk is in the last.
  std::vector<std::vector<std::string>> levels(1);
  TRY_ASSIGN(levels.back(), names_in(path_to(current)));
  while (levels.size() > 1 || !levels.back().empty()) {
    if (levels.back().empty()) {
      levels.pop_back();
      TRY_ASSIGN(current, open_folder_at(current, ".."));
      leave(current, levels.back().back());
      levels.back().pop_back();
    } else if (Result<Fd> child = open_folder_at(current, levels.back().back())) {
      current = *std::move(child);
      enter(path_to(current));
      TRY_ASSIGN(levels.emplace_back(), names_in(path_to(current)));
    } else if (const int code = child.error().code; code == ENOENT || code == ENOTDIR) {
      levels.back().pop_back();
    } else {
      return child.error();
    }
  }
  return {};
}

}  // namespace

Status for_each_cgroup(const Path& top, const std::function<void(const Path&)>& visit) {
  visit(top);
  return walk_beneath(top, visit, [](const Fd&, const std::string&) {});
}

std::vector<Path> find_cgroups(const std::function<bool(const Path&)>& is_wanted) {
  std::vector<Path> found;
  std::set<ino_t> seen;  // A cgroup can show in several mounts.
  for (const CgroupMount& mount : cgroup_mounts_of(::getpid(), "memory").value_or({})) {
    (void)for_each_cgroup(mount.point, [&](const Path& cgroup) {
      struct stat status {};
      if (is_wanted(cgroup) && ::stat(cgroup.c_str(), &status) == 0 &&
          seen.insert(status.st_ino).second) {
        std::error_code nameless;
        if (Path path = std::filesystem::canonical(cgroup, nameless); !nameless) {
          found.push_back(std::move(path));
        }
      }
    });
  }
  return found;
}

Status remove_cgroups(const Path& top) {
  (void)walk_beneath(
      top, [](const Path&) {},
      [](const Fd& parent, const std::string& name) {
        ::unlinkat(parent.get(), name.c_str(), AT_REMOVEDIR);
      });
  if (::rmdir(top.c_str()) < 0 && errno != ENOENT) {
    return errno_failure("remove the cgroup {}", top.string());
  }
  return {};
}

}  // namespace spillway
