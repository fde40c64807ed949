#pragma once

#include "pager/process/tracing/tracee.h"

namespace spillway {

// The kernel makes no thread for one whose children are to be in another PID namespace than its
// own. This makes `call` with that setting undone, and then puts it back. That needs the thread to
// have CAP_SYS_ADMIN over its own namespace, and no seccomp filter that forbids setns(). If the
// setting cannot be put back, the process is killed: its children would escape their namespace.
Result<uint64_t> call_in_own_pid_namespace(Tracee& thread, const SystemCall& call);

// Whether it has that capability, as far as /proc shows.
bool may_enter_own_pid_namespace(pid_t thread);

}  // namespace spillway
