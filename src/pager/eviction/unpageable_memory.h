#pragma once

#include <array>
#include <atomic>

#include "pager/accounting/memory_budget.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// Tells the MemoryBudget when most of the limit is taken by what cannot be evicted: locked or
// unwritable pages, written pages of private file mappings, processes that the pager cannot enter,
// the kernel's own memory. The usual reserve would then leave no room for the pages that the
// program is using. Not thread-safe.
class UnpageableMemory {
 public:
  UnpageableMemory(MemoryBudget& budget, const SpaceRegistry& spaces)
      : budget_(budget), spaces_(spaces) {}

  void review(const MemoryBudget::Reading& reading);
  // When review() must be called again, even if there is nothing to evict.
  Instant review_due() const { return samples_.back() > 0 ? next_sample_at_ : Instant::max(); }
  // Whether the last review found much private memory that is not writable, and next to none that
  // can be evicted. Any thread may ask.
  bool only_unwritable_is_left() const { return only_unwritable_is_left_; }

 private:
  int64_t sample(const MemoryBudget::Reading& reading);

  MemoryBudget& budget_;
  const SpaceRegistry& spaces_;
  std::array<int64_t, 4> samples_{};  // The latest is last. Zero for half of the limit or less.
  Instant next_sample_at_{};
  std::atomic<bool> only_unwritable_is_left_ = false;
};

}  // namespace spillway::pager
