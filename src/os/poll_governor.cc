#include "os/poll_governor.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kShortPoll = 60us;
constexpr Duration kLongPoll = 500us;
constexpr int kLongestStreak = 8;

// A shorter absence is a peer on the same core taking its turn, which is no reason to sleep.
constexpr Duration kTimeSlice = 500us;
constexpr Duration kWindow = 40ms;
constexpr Duration kTolerableAbsence = kWindow / 8;
constexpr Duration kShortestRest = 20ms;
constexpr Duration kLongestRest = 1s;

}  // namespace

void PollGovernor::note_demand(Instant now) {
  streak_ = now - last_demand_ < kLongPoll ? std::min(streak_ + 1, kLongestStreak)
                                           : std::max(streak_ - 2, 0);
  last_demand_ = now;
  poll_until_ = now + (streak_ > 0 ? kLongPoll : kShortPoll);
}

void PollGovernor::note_yield(Instant now, Duration away) {
  if (away < kTimeSlice) {
    return;
  }
  if (now - window_start_ > kWindow) {
    window_start_ = now;
    away_ = {};
  }
  away_ += away;
  if (away_ > kTolerableAbsence) {
    const bool still_scarce = now - rest_until_ < 2 * kWindow;
    rest_ = still_scarce ? std::min(2 * rest_, kLongestRest) : kShortestRest;
    rest_until_ = now + rest_;
    away_ = {};
  }
}

}  // namespace spillway
