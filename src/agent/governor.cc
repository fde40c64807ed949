#include "agent/governor.h"

#include <algorithm>

#include "base/size.h"

namespace spillway {
namespace {

constexpr uint64_t kDefaultHeadroomDivisor = 20;
constexpr Duration kPressureWindow = 1s;
// Pressure doesn't say how much is missing, so each bad window takes back this part of the loan.
constexpr uint64_t kPressureStepDivisor = 4;

}  // namespace

Governor::Verdict Governor::assess(Instant now, const MemoryReading& memory, uint64_t lent,
                                   uint64_t untouched) {
  const uint64_t headroom = settings_.headroom.value_or(memory.total / kDefaultHeadroomDivisor);
  const uint64_t comfortable = headroom + headroom / 2;
  const uint64_t available = settings_.keep_active_cache
                                 ? std::min(memory.available, memory.free + memory.inactive_cache)
                                 : memory.available;
  uint64_t affordable = minus_or_zero(lent + available, comfortable + untouched);
  // A container that stalls at its own limit counts in the host's pressure too. If the host has
  // plenty free, that is all it can be, and reclaiming wouldn't help.
  const bool pressed = stalled_too_long(now, memory.stalled) && memory.free < comfortable;

  Shortage shortage = Shortage::kNone;
  if (available < headroom) {
    shortage = Shortage::kLowMemory;
  } else if (pressed) {
    shortage = Shortage::kPressure;
    affordable = std::min(affordable, lent - lent / kPressureStepDivisor);
  } else {
    affordable = std::max(affordable, lent);
  }

  if (shortage != Shortage::kNone) {
    calm_from_ = now + settings_.calm_period;
  }
  affordable_ = now < calm_from_ ? std::min(affordable_, affordable) : affordable;
  return {affordable_, shortage};
}

bool Governor::stalled_too_long(Instant now, Duration stalled) {
  const Sample start = window_start_.value_or(Sample{now, stalled});
  if (now - start.at < kPressureWindow) {
    window_start_ = start;
    return false;
  }
  window_start_ = Sample{now, stalled};
  return settings_.pressure_percent != 0 &&
         (stalled - start.stalled) * 100 > (now - start.at) * settings_.pressure_percent;
}

}  // namespace spillway
