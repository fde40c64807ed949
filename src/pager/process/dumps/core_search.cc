#include "pager/process/dumps/core_search.h"

#include <dirent.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <set>

#include "container/procfs.h"
#include "os/descriptors.h"

namespace spillway {
namespace {

constexpr size_t kMostCandidates = 1024;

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

// The container chooses how large its folders are, so no listing is kept.
void CoreSearch::for_each_match(const Path& path, std::span<const Path> parts,
                                const std::function<void(const Path&)>& visit) const {
  if (parts.empty()) {
    return visit(path);
  }
  const Path& part = parts.front();
  if (part.native().find('*') == std::string::npos) {
    return for_each_match(path / part, parts.subspan(1), visit);
  }
  const Fd folder = open(path, O_DIRECTORY);
  Fd readable = open_or_nothing(path_to(folder), O_RDONLY | O_DIRECTORY);
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(::fdopendir(readable.get()), ::closedir);
  if (!listing) {
    return;
  }
  readable.release();
  while (const dirent* const entry = ::readdir(listing.get())) {
    const std::string_view name = entry->d_name;
    if (name != "." && name != ".." && ::fnmatch(part.c_str(), entry->d_name, 0) == 0) {
      for_each_match(path / name, parts.subspan(1), visit);
    }
  }
}

std::vector<std::string> CoreSearch::candidates(std::string_view pattern) const {
  const Path wildcards = as_wildcards(pattern);
  const std::vector<Path> parts(wildcards.begin(), wildcards.end());
  std::set<std::tuple<time_t, long, std::string>, std::greater<>> newest;
  for_each_match(".", parts, [&](const Path& path) {
    if (struct stat status{}; ::fstat(open(path, O_NOFOLLOW).get(), &status) == 0) {
      newest.emplace(status.st_mtim.tv_sec, status.st_mtim.tv_nsec, path.native());
    }
    if (newest.size() > kMostCandidates) {
      newest.erase(std::prev(newest.end()));
    }
  });
  std::vector<std::string> paths(newest.size());
  std::ranges::transform(newest, paths.begin(), [](const auto& each) { return std::get<2>(each); });
  return paths;
}

}  // namespace spillway
