#pragma once

#include <atomic>

namespace spillway {

// Notices whether reads that a program waits for overlap in time, and so whether several of its
// threads are at work. Thread-safe. A race may miscount by one, which does no harm.
class DemandOverlap {
 public:
  // Returns whether this read, or one of the last few dozen, began during another.
  bool begin() {
    constexpr int kReadsRemembered = 32;
    const bool overlaps = in_flight_.fetch_add(1, std::memory_order_relaxed) > 0;
    const int left = overlaps ? kReadsRemembered : reads_left_.load(std::memory_order_relaxed);
    reads_left_.store(left > 0 ? left - 1 : 0, std::memory_order_relaxed);
    return left > 0;
  }
  void end() { in_flight_.fetch_sub(1, std::memory_order_relaxed); }

 private:
  std::atomic<int> in_flight_ = 0;
  std::atomic<int> reads_left_ = 0;
};

}  // namespace spillway
