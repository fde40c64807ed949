#pragma once

// What a borrower and its agent both know of a volume whose state outlasts its process; see
// docs/state-format.md. Such a volume lives for as long as its marker exists: an empty file among
// its state, whose name no other volume has.

#include "os/file.h"

namespace spillway {

// True only if that is certain.
bool is_marker_gone(const Path& marker);

// Where each such volume has a folder for its slabs on local disk, named as its marker is.
inline Path volume_folders_in(const Path& disk_directory) {
  return disk_directory / "volumes";
}

// Beside each of those folders, and made before it, is a symbolic link to the marker.
constexpr const char* kMarkerLinkExtension = ".state";

// Where the agent records the deaths that it has told donors of. Such a volume's is named as its
// marker is.
inline Path deaths_in(const Path& disk_directory) {
  return disk_directory / "deaths";
}

// Removes a volume's folder on local disk, and then its link. It waits for the disk.
Status remove_volume_folder(const Path& folder);

}  // namespace spillway
