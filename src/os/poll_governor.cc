#include "os/poll_governor.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kShortPoll = 60us;
constexpr Duration kLongPoll = 500us;
constexpr int kLongestStreak = 8;

constexpr Duration kPreemption = 200us;
constexpr Duration kWindow = 40ms;
constexpr Duration kTolerablePreemption = kWindow / 8;
constexpr Duration kShortestRest = 20ms;
constexpr Duration kLongestRest = 1s;

}  // namespace

void PollGovernor::note_demand(Instant now) {
  streak_ = now - last_demand_ < kLongPoll ? std::min(streak_ + 1, kLongestStreak)
                                           : std::max(streak_ - 2, 0);
  last_demand_ = now;
  poll_until_ = now + (streak_ > 0 ? kLongPoll : kShortPoll);
}

void PollGovernor::note_empty_poll(Instant start, Instant end) {
  if (end - start < kPreemption) {
    return;
  }
  if (start - window_start_ > kWindow) {
    window_start_ = start;
    preempted_ = {};
  }
  preempted_ += end - start;
  if (preempted_ > kTolerablePreemption) {
    const bool still_scarce = end - rest_until_ < kLongestRest;
    rest_ = still_scarce ? std::clamp(2 * rest_, kShortestRest, kLongestRest) : kShortestRest;
    rest_until_ = end + rest_;
    preempted_ = {};
  }
}

}  // namespace spillway
