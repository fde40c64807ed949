#pragma once

#include "cli/command.h"

namespace spillway::sim {

// Times the revival of a large volume on the real clock, with its state in a real folder. The
// donors are simulated and the pages tiny, which costs a revival just the same.
void add_revival_command(Command program);

}  // namespace spillway::sim
