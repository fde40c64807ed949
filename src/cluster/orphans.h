#pragma once

#include <vector>

#include "os/file.h"

namespace spillway {

// Whether `file` is in the folder of one of the cluster's hosts. Neither has to exist.
bool belongs_to_cluster(const Path& file, const Path& directory);

// The caller's own daemons of a cluster whose folder has been deleted, and its pid files with it.
// They are known by their command lines.
std::vector<pid_t> find_orphaned_daemons(const Path& directory);

}  // namespace spillway
