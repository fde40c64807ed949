#pragma once

#include <sys/types.h>

namespace spillway::policy {

// The kernel places a page that comes from swap by the NUMA policy of the thread that asks for it.
// This binds the calling thread to the nodes that the process's cpuset allows, until the next call.
// False if it cannot, and then nothing may be fetched for that process.
bool allocate_on_nodes_of(pid_t process);

}  // namespace spillway::policy
