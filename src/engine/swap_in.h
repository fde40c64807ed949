#pragma once

#include <sys/types.h>

namespace spillway::engine {

// Brings back from swap every page that the process has mapped, by reading it from outside. The
// process is not stopped, and may end meanwhile. It waits for the swap device.
// Returns whether it found any.
bool swap_in(pid_t process);

}  // namespace spillway::engine
