#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"

namespace spillway {

// The waits that a pager is imposing on its container, and that have lasted for seconds.
struct Stalls {
  uint64_t faults = 0;  // Threads that wait for a page.
  uint64_t holds = 0;   // Processes that are stopped with ptrace.
  Duration longest{};
  std::string reason;  // Of the longest, in a few fixed words. Empty if there is none.
};

}  // namespace spillway
