#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"

namespace spillway {

// Counts durations in fixed space, each to within about 3%. Not thread-safe.
class Histogram {
 public:
  void record(Duration duration);

  uint64_t count() const { return count_; }
  Duration total() const { return total_; }
  Duration longest() const { return longest_; }
  // The duration that `fraction` (0.99 for p99) of the records do not exceed; zero if empty.
  Duration quantile(double fraction) const;

 private:
  static constexpr int kPrecisionBits = 5;

  std::array<uint64_t, (64 << kPrecisionBits)> buckets_{};
  uint64_t count_ = 0;
  Duration total_{};
  Duration longest_{};
};

}  // namespace spillway
