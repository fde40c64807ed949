#pragma once

#include <vector>

#include "cluster/host_files.h"

namespace spillway {

// Gives modelled hosts memory that outlasts their agents, as a real host's mount does. It is a file
// system that is mounted nowhere, and that a process keeps open. So nothing is left once all of
// the cluster's processes have ended, however they did. The keeper also ends if its pid file is
// removed.
Status start_memory_keeper(const Path& directory, const std::vector<HostFiles>& hosts);
bool has_memory_keeper(const Path& directory);
void stop_memory_keeper(const Path& directory);

}  // namespace spillway
