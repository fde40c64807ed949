#pragma once

#include <vector>

#include "env/state_store.h"
#include "os/pinned_folder.h"

namespace spillway {

// A folder on local disk in which a volume has slabs.
struct DiskFolder {
  Path path;  // Where it was last seen. Empty once the volume has left it.
  FolderHandle handle;
};

// A release from before this list looks only in `first`. If slabs may be elsewhere, the state is
// marked so that such a release refuses it.
Status write_disk_folders(StateStore& store, std::span<const DiskFolder> folders,
                          const Path& first);
// The oldest first. State that has no list of them has its slabs in `first`, unless they were being
// moved.
Result<std::vector<DiskFolder>> read_disk_folders(StateStore& store, const Path& first);

// A move that was cut short has left copies of a file in folders of the same name. The one that
// counts has the highest of these, and of equals it is in the oldest folder.
uint64_t arrival_of(const Path& file);

}  // namespace spillway
