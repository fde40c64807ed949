#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"

namespace spillway::pager {

// Whether a process's first touches are likely to be owed huge pages. Finding out for one region
// takes a call to the helper, which a process that has none should seldom pay for. Thread-safe.
class HugePageUse {
 public:
  // Says whether the kernel has given some region a huge page, or would have.
  void note(bool huge) { credit_ = huge ? kMostMissesInARow : std::max(credit_ - 1, 0); }

  bool likely() const { return credit_ > 0; }
  // True now and then, so that a change is noticed.
  bool check_is_due(Instant now) {
    Instant due = check_due_;
    return now > due && check_due_.compare_exchange_strong(due, now + kCheckInterval);
  }

 private:
  static constexpr int kMostMissesInARow = 16;
  static constexpr Duration kCheckInterval = 10ms;

  std::atomic<int> credit_ = 0;
  std::atomic<Instant> check_due_{};
};

}  // namespace spillway::pager
