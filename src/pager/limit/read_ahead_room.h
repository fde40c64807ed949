#pragma once

#include "pager/accounting/memory_budget.h"

namespace spillway::pager {

// A paged container has little more page cache than its reserve. If a disk reads further ahead than
// that, each read-ahead drops its own first pages, and a read() gains a page at a time. So while
// the container keeps reading the same pages, the evictor makes room for the largest read-ahead of
// any of the host's disks. Not thread-safe.
class ReadAheadRoom {
 public:
  // Returns how many bytes to keep free beyond the reserve.
  int64_t review(const MemoryBudget::Reading& reading, Instant now);

 private:
  Instant looked_at_{};
  uint64_t refaulted_ = 0;
  int64_t wanted_ = 0;
  Instant wanted_until_{};
};

}  // namespace spillway::pager
