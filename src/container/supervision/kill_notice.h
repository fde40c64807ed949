#pragma once

#include "container/cgroups/cgroup.h"

namespace spillway {

// Lets a container's owner, who may never see the host's log, learn why it was killed.
// The reason is appended to `termination_log`, unless that is empty, and written to the container's
// standard error, if that is a pipe, as it is under a runtime that keeps a log.
//
// It takes a fraction of a second at most. SIGPIPE must be ignored or blocked.
void send_kill_notice(const Cgroup& container, const Path& termination_log,
                      std::string_view reason);

}  // namespace spillway
