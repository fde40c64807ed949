#include "container/dumps/core_search.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "container/procfs.h"
#include "os/descriptors.h"

namespace spillway {
namespace {

// What each % stands for need not be worked out, since the file is known by its contents.
std::string as_wildcards(std::string_view pattern) {
  std::string wildcards;
  for (size_t i = 0; i < pattern.size(); ++i) {
    const bool plain = !std::strchr("%*?[\\", pattern[i]);
    wildcards += plain ? pattern[i] : '*';
    i += pattern[i] == '%' ? 1 : 0;
  }
  return wildcards + '*';  // For kernel.core_uses_pid.
}

Fd open_confined(const Fd& folder, const Path& path, uint64_t flags, uint64_t confinement) {
  const open_how how{.flags = flags | O_PATH | O_CLOEXEC,
                     .resolve = confinement | RESOLVE_NO_MAGICLINKS};
  long opened = -1;
  // A rename anywhere on the host makes the kernel unsure of a "..".
  for (int tries = 0; opened < 0 && (tries == 0 || (errno == EAGAIN && tries < 100)); ++tries) {
    opened = despite_shortage(
        [&] { return ::syscall(SYS_openat2, folder.get(), path.c_str(), &how, sizeof how); });
  }
  return Fd(static_cast<int>(opened));
}

}  // namespace

Fd CoreSearch::open(const Path& path, int flags) const {
  if (path.is_relative()) {
    if (Fd beneath = open_confined(cwd_, path, flags, RESOLVE_BENEATH); beneath || errno != EXDEV) {
      return beneath;
    }
  }
  return open_confined(root_, cwd_name_ / path, flags, RESOLVE_IN_ROOT);
}

CoreSearch::CoreSearch(pid_t thread)
    : root_(open_or_nothing(proc_path(thread, "root"), O_PATH)),
      cwd_(open_or_nothing(proc_path(thread, "cwd"), O_PATH)) {
  std::error_code gone;
  cwd_name_ =
      read_symlink(path_to(cwd_), gone).lexically_relative(read_symlink(path_to(root_), gone));
}

std::vector<Path> CoreSearch::candidates(std::string_view pattern) const {
  std::vector<Path> paths = {"."};
  for (const Path& part : Path(as_wildcards(pattern))) {
    for (const Path& folder : std::exchange(paths, {})) {
      if (part.native().find('*') == std::string::npos) {
        paths.push_back(folder / part);
        continue;
      }
      for (const Path& entry : list_folder(path_to(open(folder, O_DIRECTORY))).value_or({})) {
        if (::fnmatch(part.c_str(), entry.filename().c_str(), 0) == 0) {
          paths.push_back(folder / entry.filename());
        }
      }
    }
  }
  std::vector<std::pair<std::pair<time_t, long>, Path>> dated;
  for (Path& path : paths) {
    if (struct stat status{}; ::fstat(open(path, O_NOFOLLOW).get(), &status) == 0) {
      dated.emplace_back(std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec), std::move(path));
    }
  }
  std::ranges::sort(dated, std::greater());
  paths.resize(dated.size());
  std::ranges::transform(dated, paths.begin(), [](auto& entry) { return std::move(entry.second); });
  return paths;
}

}  // namespace spillway
