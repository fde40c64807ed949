#pragma once

#include <atomic>
#include <future>

#include "pager/accounting/memory_budget.h"

namespace spillway::pager {

// A paged container has little more page cache than its reserve. If more than that is being read
// through a ring at once, the kernel drops each read's pages before it comes back to copy them, and
// starts that read again, for ever. So while the container keeps reading the same pages, this holds
// some of the newest in the pager's own page cache for a moment, which lets their reads end. Not
// thread-safe.
class StuckReads {
 public:
  explicit StuckReads(const Cgroup& cgroup) : cgroup_(cgroup) {}
  ~StuckReads() { closed_ = true; }

  // Does not wait.
  void review(const MemoryBudget::Reading& reading, Instant now);

 private:
  void help(uint64_t most_held, uint64_t limit);

  const Cgroup& cgroup_;
  Instant looked_at_{};
  uint64_t refaulted_ = 0;
  uint64_t next_window_ = 0;  // The task's.
  std::atomic<Instant> rest_until_{};
  std::atomic<bool> closed_ = false;
  std::future<void> helping_;
};

}  // namespace spillway::pager
