#pragma once

#include <condition_variable>
#include <thread>

#include "pager/limit/limit_monitor.h"

namespace spillway::pager {

// The thread that adds up what a container uses, here and elsewhere. It kills one that is past its
// total, and asks the host for a local loan before the container has to page.
class SizeMonitor {
 public:
  SizeMonitor(const AttachPath& path, ContainerSize& size, const LimitMonitor& limit_monitor);
  ~SizeMonitor();

  // Resident, but for page cache, and evicted. Thread-safe.
  uint64_t bytes_in_use() const;

 private:
  void work();
  // Each returns how long the next count can wait.
  Duration enforce_total(uint64_t in_use);
  Duration review_loan(uint64_t in_use, Duration when_idle, Instant now);
  void review_expectation(const MemoryBudget::Reading& reading, Instant now);
  uint64_t without_surplus(uint64_t in_use);
  void take_grant(uint64_t granted);

  const AttachPath path_;
  ContainerSize& size_;
  const LimitMonitor& limit_monitor_;

  bool was_past_total_ = false;
  uint64_t surplus_ = 0;
  Instant surplus_stale_at_{};
  LocalLoan loan_;
  Instant loan_needed_at_{};
  uint64_t last_allowed_ = 0;
  uint64_t last_asked_ = 0;                  // With the resident size.
  std::optional<Instant> unanswered_since_;  // While it has less than it has asked for.

  std::mutex mutex_;
  std::condition_variable woken_;
  bool has_new_grant_ = true;  // At first too, so that the agent prepares to lend.
  bool closed_ = false;
  std::thread thread_;
};

}  // namespace spillway::pager
