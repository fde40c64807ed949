#include "volume/pace.h"

#include <algorithm>

namespace spillway {
namespace {

// With the 5 s that it takes to notice a silent donor, well within the promised 30 s.
constexpr Duration kRepairTime = 8s;
constexpr Duration kOverdueAfter = 4s;
constexpr Duration kLastStretch = 500ms;
constexpr Duration kYield = 500ms;
constexpr int kMovesRemembered = 4;
constexpr int kMovesPerUsualTime = 4;  // Half of a full window.

// The slowest paces, as parts of the limit.
constexpr uint64_t kIdleDivisor = 16;
constexpr uint64_t kYieldingDivisor = 64;

}  // namespace

void Pace::set_backlog(Instant now, uint64_t bytes) {
  if (backlog_ == 0) {
    due_ = now + kRepairTime;
    quickest_move_.reset();
    usual_move_ = {};
  }
  backlog_ = bytes;
}

void Pace::note_demands(Instant now, uint64_t pages) {
  yield_until_ = pages > 0 ? now + kYield : yield_until_;
}

void Pace::note_move(Duration duration) {
  quickest_move_ = std::min(duration, quickest_move_.value_or(duration));
  usual_move_ += (duration - usual_move_) / kMovesRemembered;
}

// The quickest move shows distance. The usual one also shows queues, of which a disk's must be
// waited out and a link's should not be fed, so it gets only as much as the rate needs.
Duration Pace::time_per_move() const {
  return std::max(quickest_move_.value_or(Duration{}), usual_move_ / kMovesPerUsualTime);
}

bool Pace::is_overdue(Instant now) const {
  return now > due_ + kOverdueAfter;
}

uint64_t Pace::rate(Instant now, uint64_t limit) const {
  // Or the rate would fall with the backlog, and the last of it would take seconds.
  if (is_overdue(now)) {
    return std::max<uint64_t>(limit, 1);
  }
  const uint64_t needed = backlog_ * (1s / 1ms) / (std::max(due_ - now, kLastStretch) / 1ms);
  const uint64_t slowest = limit / (is_yielding(now) ? kYieldingDivisor : kIdleDivisor);
  return std::max<uint64_t>(std::clamp(needed, slowest, limit), 1);
}

}  // namespace spillway
