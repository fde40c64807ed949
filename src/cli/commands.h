#pragma once

#include "cli/command.h"

namespace spillway {

// Each adds its command to the program, and lives in the file of that name.
void add_cluster_command(Command program);

}  // namespace spillway
