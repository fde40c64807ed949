#pragma once

#include <future>

#include "pager/accounting/memory_budget.h"

namespace spillway::pager {

// The kernel's caches of names and inodes are charged to the container, and it drops them only at
// the hard limit, which a paged container never reaches. Cgroup v1 does not even tell them from
// the kernel's other memory. So whenever that has grown and room is short, the kernel is asked to
// drop what it can, and only what stays counts as memory that cannot be paged.
class KernelCaches {
 public:
  explicit KernelCaches(const Cgroup& cgroup) : cgroup_(cgroup) {}

  // Does not wait for the kernel.
  void review(const MemoryBudget::Reading& reading, Instant now);
  bool are_being_dropped() const { return dropping_.valid(); }

 private:
  const Cgroup& cgroup_;
  int64_t least_since_drop_ = 0;
  Instant dropped_at_{};
  std::future<void> dropping_;
};

}  // namespace spillway::pager
