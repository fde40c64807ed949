#pragma once

#include <sys/types.h>

namespace spillway {

// For a thread that fanotify holds in an open(), since the event does not say. Cgroup::open() asks
// for both reading and writing, and is no writer.
bool opens_to_write(pid_t thread);

}  // namespace spillway
