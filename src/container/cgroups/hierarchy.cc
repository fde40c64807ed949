#include "container/cgroups/hierarchy.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/text.h"
#include "container/procfs.h"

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

Result<std::vector<CgroupMount>> cgroup_mounts_of(pid_t process, std::string_view controller) {
  TRY_ASSIGN(const Membership member, membership_of(process, controller));
  return mounts_showing(member, proc_path(process, "mountinfo"));
}

Path root_of_cgroups(std::string_view controller) {
  const std::vector<CgroupMount> mounts = cgroup_mounts_of(::getpid(), controller).value_or({});
  return mounts.empty() ? Path() : mounts.front().point;
}

}  // namespace spillway
