#include "control/lasting_volumes.h"

#include <unistd.h>

namespace spillway {

bool is_marker_gone(const Path& marker) {
  return ::access(marker.c_str(), F_OK) != 0 && errno == ENOENT;
}

Status remove_volume_folder(const Path& folder) {
  for (const Path& path : {folder, Path(folder) += kMarkerLinkExtension}) {
    std::error_code problem;
    std::filesystem::remove_all(path, problem);
    if (problem) {
      return error_from_errno(problem.value(), "remove " + path.string());
    }
  }
  return {};
}

}  // namespace spillway
