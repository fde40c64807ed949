#pragma once

#include <sys/types.h>

#include "base/clock.h"
#include "base/result.h"
#include "os/fd.h"

namespace spillway {

// A descriptor that keeps naming the process even when its id is reused, and becomes readable when
// it exits. The error's code is ESRCH if there is no such process.
Result<Fd> open_pidfd(pid_t pid);

// Tells a process from all others that have had its id, or will have, and keeps no descriptor.
// The error's code is ESRCH if there is no such process.
Result<uint64_t> serial_number_of(pid_t pid);

// Whether the process has exited, or does so within `patience`.
bool await_exit(const Fd& pidfd, Duration patience);

Status send_signal(const Fd& pidfd, int signal);

}  // namespace spillway
