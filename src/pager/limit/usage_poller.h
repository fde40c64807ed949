#pragma once

#include <future>
#include <map>

#include "pager/accounting/memory_budget.h"
#include "pager/process/cgroups/setting_changes.h"

namespace spillway::pager {

// Tells the LimitMonitor when to read the cgroup's counters again: soon enough to catch the fastest
// growth, yet seldom while the container is idle or far from its limit.
class UsagePoller {
 public:
  explicit UsagePoller(const Cgroup& cgroup);

  // Sleeps until free memory may have fallen to the next watermark, or its limit may have been
  // changed, or for `at_most`, which stretches as the container stays idle. Always call it from the
  // same thread.
  void wait(const MemoryBudget::Reading& reading, Duration at_most);
  // Ends the current wait, or else the next. Thread-safe.
  void interrupt() const;

 private:
  using Setting = std::pair<int64_t, int64_t>;  // A limit and its reserve.

  Duration safe_sleep(const MemoryBudget::Reading& reading, Instant now) const;
  void arm(const MemoryBudget::Reading& reading);

  const Cgroup& cgroup_;
  Fd event_;
  Fd throttling_;  // Version 2 has this in place of thresholds.
  std::optional<SettingChanges> changes_;
  const Instant started_at_ = monotonic_now();
  int64_t last_usage_ = 0;
  Instant changed_at_{};

  std::map<Setting, bool> armed_;  // Whether the kernel accepted its thresholds.
  std::future<std::pair<Setting, bool>> arming_;
};

}  // namespace spillway::pager
