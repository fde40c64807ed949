#pragma once

#include "base/clock.h"
#include "cli/command.h"

namespace spillway {

// For a command that waits until its agent's status shows something.
constexpr Duration kStatusPollInterval = 100ms;

// Each adds its command to the program, and lives in the file of that name.
void add_agent_command(Command program);
void add_cluster_command(Command program);
void add_run_command(Command program);
void add_attach_command(Command program);
void add_nri_command(Command program);
void add_device_command(Command program);
void add_swap_command(Command program);
void add_status_command(Command program);
void add_top_command(Command program);
void add_doctor_command(Command program);
void add_lend_command(Command program);
void add_reclaim_command(Command program);
void add_drain_command(Command program);
void add_forget_command(Command program);
void add_reload_command(Command program);

}  // namespace spillway
