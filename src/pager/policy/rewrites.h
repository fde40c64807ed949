#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace spillway::pager {

// Learns whether a region's pages change while they are in. If they do, the slots that they came
// from are better given up at once: those take the donors' memory, and then their disks' time.
class Rewrites {
 public:
  // Of `evicted` pages, `kept` still had their slots, and `unchanged` of those could use them.
  void note_eviction(size_t evicted, size_t kept, size_t unchanged) {
    if (kept > kFewPages) {
      const bool in_vain = unchanged * kKeptForOneUsed < kept;
      misses_ = static_cast<int8_t>(in_vain ? std::min(misses_ + 1, kMostMisses) : -kCredit);
      evictions_until_retry_ = misses_ < kMissesToGiveUp ? 0 : 2 << misses_;
    } else if (evicted > kFewPages && evictions_until_retry_ > 0) {
      --evictions_until_retry_;
    }
  }

  bool are_likely() const { return misses_ > 0; }
  // Even if they are, it is tried again now and then.
  bool worth_keeping_slots() const { return evictions_until_retry_ == 0; }

 private:
  static constexpr size_t kFewPages = 32;
  static constexpr size_t kKeptForOneUsed = 4;
  // Memory that is read on some trips and written on others must not be sent on all of them.
  static constexpr int kMissesToGiveUp = 2;
  static constexpr int kCredit = 2;
  static constexpr int kMostMisses = 3;

  // Evictions in a row for which the slots were kept in vain, less a credit if they once were not.
  int8_t misses_ = 0;
  uint8_t evictions_until_retry_ = 0;
};

}  // namespace spillway::pager
