#include "control/lasting_volumes.h"

#include <unistd.h>

#include "os/folder_lock.h"
#include "os/pinned_folder.h"

namespace spillway {
namespace {

// There are two links to the marker. One is there before the folder, and the other is pinned.
Path link_beside(const Path& folder) {
  return Path(folder) += ".state";
}

Path link_inside(const Path& folder) {
  return folder / "state";
}

// It looks first, since even a call that fails would wait for a frozen file system.
Status link_to_marker(const Path& link, const Path& marker) {
  if (is_marker_gone(link) && ::symlink(marker.c_str(), link.c_str()) != 0 && errno != EEXIST) {
    return errno_failure("create {}", link.string());
  }
  return {};
}

}  // namespace

bool is_marker_gone(const Path& marker) {
  return ::access(marker.c_str(), F_OK) != 0 && errno == ENOENT;
}

Status make_volume_folder(const Path& folder, const Path& marker) {
  TRY(make_private_directory(folder.parent_path()));
  TRY(link_to_marker(link_beside(folder), marker));
  return make_private_directory(folder);
}

Status pin_volume_folder(const Path& folder, const Path& marker) {
  TRY(link_to_marker(link_inside(folder), marker));
  return set_pinned(folder, true);
}

bool is_volume_folder_abandoned(const Path& folder) {
  return is_marker_gone(link_beside(folder)) && is_marker_gone(link_inside(folder));
}

void unpin_idle_volume_folders(const Path& disk_directory) {
  for (const Path& entry : files_in_private_directory(volume_folders_in(disk_directory))) {
    if (const Result<Fd> lock = lock_folder(entry, 0s)) {
      std::ignore = set_pinned(entry, false);  // Or whoever deletes it is told.
    }
  }
}

Status remove_volume_folder(const Path& folder) {
  std::ignore = set_pinned(folder, false);  // If that matters, the rest fails too.
  for (const Path& path : {folder, link_beside(folder)}) {
    std::error_code problem;
    std::filesystem::remove_all(path, problem);
    if (problem) {
      return error_from_errno(problem.value(), "remove " + path.string());
    }
  }
  return {};
}

}  // namespace spillway
