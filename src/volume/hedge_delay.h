#pragma once

#include <algorithm>

#include "base/clock.h"

namespace spillway {

// How long a page-in may take before another copy is asked too. It follows the page-ins before it,
// much as TCP's retransmission timeout follows its round trips.
class HedgeDelay {
 public:
  // Above the time that a donor takes to wake, so that calm reads are seldom made twice.
  static constexpr Duration kShortest = 500us;
  // Far above a round trip and a few time slices, so that busy processors seldom reach it.
  static constexpr Duration kLongest = 10ms;

  void note(Duration took) {
    const Duration error = std::min(took, kLongest) - mean_;
    mean_ += error / kReadsRemembered;
    deviation_ += (std::chrono::abs(error) - deviation_) / kReadsRemembered;
  }

  Duration get() const { return std::clamp(2 * mean_ + 4 * deviation_, kShortest, kLongest); }

 private:
  static constexpr int kReadsRemembered = 32;

  Duration mean_ = kLongest;  // Nothing is asked twice on a guess.
  Duration deviation_{};
};

}  // namespace spillway
