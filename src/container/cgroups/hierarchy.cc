#include "container/cgroups/hierarchy.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/text.h"
#include "container/procfs.h"
#include "os/threads.h"

namespace spillway {
namespace {

bool has_word(std::string_view list, char separator, std::string_view word) {
  const auto words = split(list.substr(0, list.find('\n')), separator);
  return std::ranges::find(words, word) != words.end();
}

// In a path, mountinfo gives a space, a tab, a newline or a backslash as a backslash and its code.
std::string unescaped(std::string_view field) {
  constexpr size_t kOctalDigits = 3;
  std::string path;
  for (size_t at = 0; at < field.size(); ++at) {
    if (field[at] == '\\') {
      path += static_cast<char>(to_number(field.substr(at + 1, kOctalDigits), 8));
      at += kOctalDigits;
    } else {
      path += field[at];
    }
  }
  return path;
}

struct Membership {
  std::string cgroup;
  std::string_view controller;  // Empty in the hierarchy of version 2.
};

Result<Membership> membership_of(pid_t process, std::string_view controller) {
  TRY_ASSIGN(const std::string memberships, read_file(proc_path(process, "cgroup")));
  Membership unified;
  for (std::string_view line : split(memberships, '\n')) {
    line.remove_prefix(line.find(':') + 1);
    const std::string_view controllers = line.substr(0, line.find(':'));
    const std::string_view cgroup = line.substr(controllers.size() + 1);
    if (controllers.empty()) {
      unified.cgroup = cgroup;
    } else if (has_word(controllers, ',', controller)) {
      return Membership{std::string(cgroup), controller};
    }
  }
  return unified;
}

// A path that is outside the reader's cgroup namespace begins with some "..".
int levels_up(std::string_view path) {
  return static_cast<int>(std::ranges::count(split(path, '/'), ".."));
}

int depth_of(std::string_view path) {
  return static_cast<int>(split(path, '/').size()) - 2 * levels_up(path);
}

bool may_name(std::string_view path, const Path& directory) {
  return directory.native().ends_with(path.substr(levels_up(path) * std::strlen("/..")));
}

Result<std::vector<CgroupMount>> mounts_showing(const Membership& member, const Path& mountinfo) {
  TRY_ASSIGN(const std::string mounts, read_file(mountinfo));
  std::vector<CgroupMount> found;
  for (const std::string_view line : split(mounts, '\n')) {
    const auto fields = split(line, ' ');
    const std::string_view type = *(std::ranges::find(fields, "-") + 1);
    const std::string root = unescaped(fields[3]);
    if ((member.controller.empty()
             ? type == "cgroup2"
             : type == "cgroup" && has_word(fields.back(), ',', member.controller)) &&
        (root == "/" || (member.cgroup + "/").starts_with(root + "/"))) {
      const Path point(unescaped(fields[4]));
      found.push_back({point, point / Path(member.cgroup.substr(root.size())).relative_path()});
    }
  }
  return found;
}

}  // namespace

Result<Path> cgroup_of(pid_t process, std::string_view controller) {
  TRY_ASSIGN(const Membership member, membership_of(process, controller));
  TRY_ASSIGN(const auto mounts, mounts_showing(member, "/proc/self/mountinfo"));
  if (mounts.empty()) {
    return failure("no {} cgroup is mounted; mount cgroup2 on /sys/fs/cgroup, or beneath it",
                   member.controller.empty() ? "version 2" : controller);
  }
  return mounts.front().cgroup;
}

// The kernel gives a cgroup's path as it is in the namespace of the thread that asks. The process
// can move between two looks, so the namespaces are compared by the path of our own cgroup.
std::optional<int> depth_in_cgroup_namespace(pid_t process, const Path& cgroup,
                                             std::string_view controller) {
  std::optional<int> depth;
  start_thread("cgroup-ns", [&] {
    const auto member = membership_of(process, controller);
    const auto own = membership_of(::gettid(), controller);
    const Fd theirs = open_or_nothing(proc_path(process, "ns/cgroup"), O_RDONLY);
    if (!member || !own || !may_name(member->cgroup, cgroup) ||
        ::setns(theirs.get(), CLONE_NEWCGROUP) < 0) {
      return;
    }
    const auto member_inside = membership_of(process, controller);
    const auto own_inside = membership_of(::gettid(), controller);
    if (member_inside && own_inside && levels_up(member_inside->cgroup) == 0) {
      depth = depth_of(member->cgroup) - depth_of(own->cgroup) + depth_of(own_inside->cgroup);
    }
  }).join();
  return depth;
}

Result<std::vector<CgroupMount>> cgroup_mounts_of(pid_t process, std::string_view controller) {
  TRY_ASSIGN(const Membership member, membership_of(process, controller));
  return mounts_showing(member, proc_path(process, "mountinfo"));
}

Path root_of_cgroups(std::string_view controller) {
  const std::vector<CgroupMount> mounts = cgroup_mounts_of(::getpid(), controller).value_or({});
  return mounts.empty() ? Path() : mounts.front().point;
}

}  // namespace spillway
