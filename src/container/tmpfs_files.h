#pragma once

#include <sys/types.h>

#include <vector>

#include "os/file.h"

// Files of a tmpfs, and memfds. They can have pages in swap that no process's figures show.
// No call waits for the swap device, or for a network's file system that is mounted in sight.
namespace spillway {

// The paths under /proc of the thread's open files, but for those that are known to be others.
Result<std::vector<Path>> possible_open_tmpfs_files(pid_t thread);

// The paths under /proc of each tmpfs that the thread sees.
Result<std::vector<Path>> tmpfs_mounts(pid_t thread);

// Opens one to read, or an overlay's. Gives no descriptor if the path leads to anything else, or to
// nothing.
Result<Fd> open_tmpfs_file(const Path& path);

Result<uint64_t> bytes_in_swap(const Fd& tmpfs_file);

}  // namespace spillway
