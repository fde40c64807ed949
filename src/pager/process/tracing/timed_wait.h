#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>

#include "pager/process/tracing/registers.h"

namespace spillway {

struct Timeout {
  std::chrono::milliseconds after;
  long result;  // What the call returns then.
};

// For the calls whose timeout begins anew when they are made again. The kernel keeps that of the
// others, such as poll(), select(), futex() and nanosleep().
std::optional<Timeout> timeout_of(pid_t thread, const Registers& call);

// A wait that is started again gets its whole timeout again, so one that is interrupted often would
// never end. So it is marked the first time, and a Remainder ends it once its timeout has passed
// since then. A wait is thus never cut short, and lasts at most three times too long.
void mark_if_timed(pid_t thread, Registers& interrupted);
bool has_outlasted_timeout(pid_t thread, const Registers& interrupted);

// With a signal pending, any other call that has a timeout first looks whether it need wait at all.
bool is_splice_with_ready_socket(pid_t thread, const Registers& call);

}  // namespace spillway
