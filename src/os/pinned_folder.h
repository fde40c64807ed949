#pragma once

#include <array>

#include "os/file.h"

namespace spillway {

// A pinned folder has the append-only attribute. It can be given files, but not even root can
// remove or rename it or them. Changing that takes CAP_LINUX_IMMUTABLE and a file system that has
// the attribute, and waits for the disk. A folder that is already as wanted takes none of those.
Status set_pinned(const Path& folder, bool is_pinned);

// The kernel's name for a folder, which holds when a folder above it is renamed. No copy has it.
struct FolderHandle {
  uint32_t size = 0;  // Zero if the file system has no handles.
  int32_t type = 0;
  std::array<std::byte, 128> bytes{};

  static FolderHandle of(const Fd& folder);
};

// Opens the folder that was once at `path`, wherever it is now. If the handle does not find it, as
// without CAP_DAC_READ_SEARCH, it opens the one that is at `path`.
Result<Fd> find_folder(const Path& path, FolderHandle handle);

// Where an open folder is now.
Path present_path_of(const Fd& folder);

}  // namespace spillway
