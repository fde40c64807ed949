#pragma once

#include <future>

#include "pager/accounting/eviction_feedback.h"
#include "pager/accounting/memory_budget.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// The pager may use 32 MiB, and 1% of what is paged out, beyond its container's limit. But it also
// keeps a record for each 2 MiB that has been touched, which can come to more. This then drops the
// records that hold nothing, and has the container make room for the excess, so that the two
// together stay within their sum. Not thread-safe.
class Overhead {
 public:
  Overhead(MemoryBudget& budget, const SpaceRegistry& spaces, const EvictionFeedback& feedback);

  // Call it often. It waits for nothing.
  void review(Instant now);

 private:
  uint64_t resident_bytes() const;
  uint64_t allowance() const;
  uint64_t shrink();

  MemoryBudget& budget_;
  const SpaceRegistry& spaces_;
  const EvictionFeedback& feedback_;
  Fd sizes_;
  Instant reviewed_at_{};
  uint64_t least_since_shrinking_ = 0;
  Instant shrunk_at_{};
  std::future<uint64_t> shrinking_;
};

}  // namespace spillway::pager
