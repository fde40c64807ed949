#include "container/cgroups/hierarchy.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "container/procfs.h"

namespace spillway {
namespace {

bool has_word(std::string_view list, char separator, std::string_view word) {
  const auto words = split(list.substr(0, list.find('\n')), separator);
  return std::ranges::find(words, word) != words.end();
}

// Where the cgroup appears in this mount namespace.
Result<Path> mounted_path(std::string_view cgroup, std::string_view controller) {
  TRY_ASSIGN(const std::string mounts, read_file("/proc/self/mountinfo"));
  for (const std::string_view line : split(mounts, '\n')) {
    const auto fields = split(line, ' ');
    const std::string_view type = *(std::ranges::find(fields, "-") + 1);
    const std::string_view root = fields[3];
    if ((controller.empty() ? type == "cgroup2"
                            : type == "cgroup" && has_word(fields.back(), ',', controller)) &&
        cgroup.starts_with(root)) {
      return Path(fields[4]) / Path(cgroup.substr(root.size())).relative_path();
    }
  }
  return failure("no {} cgroup is mounted; mount cgroup2 on /sys/fs/cgroup, or beneath it",
                 controller.empty() ? "version 2" : controller);
}

}  // namespace

Result<Path> cgroup_of(pid_t process, std::string_view controller) {
  TRY_ASSIGN(const std::string membership, read_file(proc_path(process, "cgroup")));
  std::string_view unified;
  for (std::string_view line : split(membership, '\n')) {
    line.remove_prefix(line.find(':') + 1);
    const std::string_view controllers = line.substr(0, line.find(':'));
    const std::string_view cgroup = line.substr(controllers.size() + 1);
    if (controllers.empty()) {
      unified = cgroup;
    } else if (has_word(controllers, ',', controller)) {
      return mounted_path(cgroup, controller);
    }
  }
  return mounted_path(unified, {});
}

std::optional<Path> cgroup_opened_as(const Fd& folder, pid_t process) {
  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + MAX_HANDLE_SZ> storage{};
  auto* handle = new (storage.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
  const auto ours = open_file(cgroup_of(process).value_or({}), O_RDONLY | O_DIRECTORY);
  if (int mount = 0;
      !ours || ::name_to_handle_at(folder.get(), "", handle, &mount, AT_EMPTY_PATH) < 0) {
    return std::nullopt;
  }
  const Fd again(::open_by_handle_at(ours->get(), handle, O_PATH | O_CLOEXEC));
  std::error_code error;
  const Path path = read_symlink(path_to(again), error);
  return error ? std::nullopt : std::optional(path);
}

}  // namespace spillway
