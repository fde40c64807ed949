#pragma once

#include <deque>

#include "base/clock.h"
#include "policy/eviction/advising.h"
#include "policy/frames.h"

namespace spillway::policy {

// What a container has paged out, and the kernel has not yet freed. Once written, such pages wait
// at the end of the kernel's list, newest first, so they are as good as free memory: the next
// reclaim drops them at once. And until then a touch costs only a minor fault.
class WrittenPages {
 public:
  struct Bytes {
    uint64_t all = 0;
    uint64_t under_way = 0;  // Of those, the ones that the device has not yet taken.
  };

  explicit WrittenPages(const Frames& frames) : frames_(frames) {}

  void add(Written piece, Instant now);
  // Asks the kernel which are left.
  Bytes count(Instant now);
  // For when the kernel has chosen other victims, which shows that these are not at the end.
  void forget_those_before(Instant time);

 private:
  struct Entry {
    Written piece;
    Instant time;
  };

  const Frames& frames_;
  std::deque<Entry> entries_;  // The newest first.
  Instant all_checked_at_{};
};

}  // namespace spillway::policy
