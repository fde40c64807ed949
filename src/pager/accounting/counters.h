#pragma once

#include <atomic>

#include "base/histogram.h"
#include "base/spin_mutex.h"

namespace spillway::pager {

// What a pager has done, for its report. Thread-safe.
class Counters {
 public:
  void record_wait(Duration wait) {
    const std::lock_guard lock(mutex_);
    waits_.record(wait);
  }

  // How long faults have waited for a page-in, counted from when the pager learned of each.
  Histogram waits() const {
    const std::lock_guard lock(mutex_);
    return waits_;
  }

  std::atomic<uint64_t> first_touch_faults = 0;

  // In pages.
  std::atomic<uint64_t> paged_in = 0;
  std::atomic<uint64_t> along_pointers = 0;
  std::atomic<uint64_t> zero_filled = 0;
  std::atomic<uint64_t> paged_out = 0;
  std::atomic<uint64_t> evicted_unchanged = 0;
  std::atomic<uint64_t> evicted_zeros = 0;
  std::atomic<uint64_t> lost = 0;

  // In bytes. Only for a container with a total or a local loan.
  std::atomic<uint64_t> peak_total = 0;
  std::atomic<uint64_t> peak_loan_used = 0;
  std::atomic<bool> killed_past_total = false;

  std::atomic<uint64_t> attaches = 0;
  std::atomic<uint64_t> throttle_stops = 0;

 private:
  mutable SpinMutex mutex_;
  Histogram waits_;
};

}  // namespace spillway::pager
