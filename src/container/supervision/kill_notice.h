#pragma once

#include "container/cgroups/cgroup.h"

namespace spillway {

// Lets a container's owner, who may never see the host's log, learn why it was killed.
//
// From now on, the default logger's first few critical messages, which are those that end a
// program, are also appended to `termination_log`, unless that is empty, and written to the
// container's standard error, if that is a pipe, as it is under an engine that keeps a log.
//
// Such a message delays its thread by a fraction of a second at most. Call this before starting any
// thread. SIGPIPE must be ignored or blocked by the time of the first message.
void copy_kill_reasons_to(const Cgroup& container, const Path& termination_log);

// The same for one message, and for a process that has many containers.
void send_kill_notice(const Cgroup& container, const Path& termination_log,
                      std::string_view reason);

}  // namespace spillway
