#pragma once

#include "history.h"

namespace spillway::bench {

// What the pager's own policy does with a trace. All but `faults` are in pages.
struct PolicyCounts {
  uint64_t faults = 0;  // On pages that are out.
  uint64_t page_ins = 0;
  uint64_t wasted = 0;  // Read ahead, and then evicted or freed without having been used.
  uint64_t unseen = 0;  // Read ahead while the traced run had them in, so their use is not known.
  uint64_t evicted = 0;
};

// Runs src/pager/policy over a demand-only trace, with room for `capacity` pages. The trace's times
// are scaled so that it would last for `unconstrained`, if that is not zero. journal/bound.md lists
// what the model leaves out.
Result<PolicyCounts> run_policy(const Path& trace, const History& history, uint64_t capacity,
                                Duration unconstrained);

}  // namespace spillway::bench
