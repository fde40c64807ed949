#pragma once

#include "cluster/layout.h"

namespace spillway {

// Starts an agent for each host, detached, and returns when all serve. If one fails, the others
// are stopped and the error quotes its log.
Status start_cluster(const ClusterPlan& plan);

// Stops the directory's agents, also paused and restarted ones, and returns when they are gone.
Status stop_cluster(const Path& directory);

}  // namespace spillway
