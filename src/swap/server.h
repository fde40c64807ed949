#pragma once

#include "swap/inheritance.h"

namespace spillway::swap {

// The whole life of a server process, which this ends. It stands by until `predecessor` has exited,
// unless that is zero, and then serves the areas of the machine's swap folder. On SIGHUP it hands
// over to the folder's program, in the same way as by dying.
[[noreturn]] void run_server(const Inheritance& inheritance, pid_t predecessor);

}  // namespace spillway::swap
