#pragma once

#include <algorithm>
#include <cstdint>

#include "base/size.h"

namespace spillway::limits {

// The `memory.swap.max` with which a container that has this limit is sure of `total`. Cgroup v2
// counts a slot for a resident page too: while the page is being written, and after it has come
// back, for as long as a fork shares it. So every page may have one. Once the allowance is full the
// kernel frees none of those pages, so a little must be left over.
//
// The kernel also gives up the slots of pages that come back once half of the allowance is used,
// and has to write those again, so it is at least twice the overrun.
inline uint64_t allowance_for_total(uint64_t total, uint64_t limit) {
  constexpr uint64_t kLeftOverDivisor = 16;
  return round_up(std::max(total + total / kLeftOverDivisor, 2 * minus_or_zero(total, limit)),
                  kPageSize);
}

}  // namespace spillway::limits
