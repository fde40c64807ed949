#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>

#include "container/tracing/registers.h"

namespace spillway {

struct Timeout {
  std::chrono::milliseconds after;
  long result;  // What the call returns then.
};

// For the calls whose timeout begins anew when they are made again. The kernel keeps that of the
// others, such as poll(), select(), futex() and nanosleep().
std::optional<Timeout> timeout_of(pid_t thread, const Registers& call);

// A wait that is started again gets its whole timeout again, so one that is interrupted often would
// never end. This marks a wait the first time, and once its timeout has passed since then, gives
// what it is to return. A wait is thus never cut short, and lasts at most three times too long.
std::optional<long> result_if_timed_out(pid_t thread, Registers& interrupted);

}  // namespace spillway
