#pragma once

#include <functional>
#include <thread>

#include "base/clock.h"
#include "base/result.h"

namespace spillway::block {

// A device is busy for a moment after each change, because udev opens it, and after its server has
// died. The kernel does not announce the end of either.
inline Status retry_while_busy(const std::function<Status()>& attempt) {
  constexpr Duration kPatience = 5s;
  constexpr Duration kInterval = 10ms;
  const Instant deadline = monotonic_now() + kPatience;
  Status outcome = attempt();
  while (!outcome && outcome.error().code == EBUSY && monotonic_now() < deadline) {
    std::this_thread::sleep_for(kInterval);
    outcome = attempt();
  }
  return outcome;
}

}  // namespace spillway::block
