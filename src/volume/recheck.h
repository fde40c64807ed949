#pragma once

#include <algorithm>

#include "base/clock.h"

namespace spillway {

// How long to sleep before looking again at something that is still awaited after `waited`. An
// answer wakes the volume anyway. The sleeps grow, since donors may be late for want of the very
// processor that the looks take. See journal/bug-380-one-slow-processor.md.
inline Duration recheck_interval(Duration waited, Duration shortest) {
  constexpr Duration kLongest = 250ms;
  return std::max(shortest, std::min(waited / 2, kLongest));
}

}  // namespace spillway
