#pragma once

#include "cluster/host_files.h"

namespace spillway {

// Starts an agent for each host, detached, and returns when all serve and know each other. If one
// fails, the others are stopped and the error quotes its log. A cluster whose agents have all died
// is resumed, with its addresses, its secret and its slabs.
Status start_cluster(const ClusterPlan& plan);

// Stops the directory's agents, also paused and restarted ones, and returns when they are gone.
// Of its Serf agents, it knows only those that start_cluster() started.
Status stop_cluster(const Path& directory);

}  // namespace spillway
