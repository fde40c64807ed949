#pragma once

#include "pager/accounting/eviction_feedback.h"
#include "pager/accounting/memory_budget.h"

namespace spillway::pager {

// The pager may use 32 MiB, and 1% of what is paged out, beyond its container's limit. But it also
// keeps a record for each 2 MiB that is resident, which under a large limit can come to more. This
// has the container make room for the excess, so that the two together stay within their sum.
// Not thread-safe.
class Overhead {
 public:
  Overhead(MemoryBudget& budget, const EvictionFeedback& feedback);

  // Call it often. It waits for nothing.
  void review(Instant now);

 private:
  MemoryBudget& budget_;
  const EvictionFeedback& feedback_;
  Fd sizes_;
  Instant reviewed_at_{};
};

}  // namespace spillway::pager
