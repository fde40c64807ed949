#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace spillway::policy {

// How much room to keep ready under a container's limit. It makes no system call.
class Headroom {
 public:
  // `taken` is all that the container has allocated and paged in so far, less what it has freed.
  void follow(uint64_t taken, double seconds_since_last);

  // A container that has nothing in swap may yet fit, so it gets the least.
  uint64_t wanted(uint64_t limit, bool is_spilling) const;
  // At its recent rate, but no less than `least` and no more than `most`.
  Duration time_to_take(uint64_t bytes, Duration least, Duration most) const;
  // Whether it is near its limit, and taking memory.
  bool may_soon_take(uint64_t free, uint64_t limit) const;

 private:
  double bytes_per_second_ = 0;
  std::optional<uint64_t> taken_;
};

}  // namespace spillway::policy
