#pragma once

#include "control/messages.h"
#include "doctor/findings.h"
#include "os/file.h"

// Checks of what paging needs. They change nothing.
namespace spillway::doctor {

Findings check_kernel();
Findings check_privileges();
// The server, its standby and its transport, whom the swap is open to, and what keeps the host from
// hanging when it runs out of memory.
Findings check_swap(const Path& agent_socket);
// The agent's settings that its swap does not follow.
Findings check_swap_settings(const HostStatus& status, const Terms& terms);

}  // namespace spillway::doctor
