#pragma once

// What a borrower and its agent both know of a volume whose state outlasts its process; see
// docs/state-format.md. Such a volume lives for as long as its marker exists: an empty file among
// its state, whose name no other volume has.

#include "os/file.h"

namespace spillway {

// True only if that is certain.
bool is_marker_gone(const Path& marker);

// Where such volumes have folders for their slabs on local disk.
inline Path volume_folders_in(const Path& disk_directory) {
  return disk_directory / "volumes";
}

// Where the agent records the deaths that it has told donors of. Such a volume's is named as its
// marker is.
inline Path deaths_in(const Path& disk_directory) {
  return disk_directory / "deaths";
}

// These wait for the disk, unless there is nothing to change.
//
// Makes a volume's folder, beside a link to its marker.
Status make_volume_folder(const Path& folder, const Path& marker);
// Keeps anybody from deleting or moving the folder or its slabs: see set_pinned().
Status pin_volume_folder(const Path& folder, const Path& marker);
// Whether the marker of its volume is gone.
bool is_volume_folder_abandoned(const Path& folder);
Status remove_volume_folder(const Path& folder);
// Lets the directory be deleted, but for the folders of volumes that are running.
void unpin_idle_volume_folders(const Path& disk_directory);

}  // namespace spillway
