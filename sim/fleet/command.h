#pragma once

#include "cli/command.h"

namespace spillway::sim {

void add_fleet_command(Command program);

}  // namespace spillway::sim
