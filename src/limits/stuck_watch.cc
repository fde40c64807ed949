#include "limits/stuck_watch.h"

#include <algorithm>
#include <utility>

#include "container/cgroups/cgroup.h"

namespace spillway::limits {
namespace {

// Cgroup v2 slows a container down only from this part past its memory.high.
constexpr uint64_t kUnthrottledDivisor = 64;
// On cgroup v1 a thread that has been woken is no waiter until reclaim has failed it again.
constexpr Duration kTimeToTryAgain = 300ms;
// A container with less than this left of its allowance can only exchange pages.
constexpr uint64_t kLeastUsefulAllowance = 2 * kMiB;

}  // namespace

bool StuckWatch::has_used_up_allowance(const Reading& reading) {
  return reading.charges.swap + kLeastUsefulAllowance > reading.allowance &&
         reading.usage.writeback <= kLeastUsefulAllowance;
}

// One that has locked most of its memory can thrash there too. But while it can page the rest, only
// the margin has it wait for those writes instead of being killed.
Duration StuckWatch::follow_margin(const Reading& reading, bool was_throttled_again) {
  const bool is_cramped = reading.has_margin && has_used_up_allowance(reading);
  if (!is_cramped || reading.now - last_reclaim_ > kTimeToTryAgain) {
    first_reclaim_ = last_reclaim_ = {};
  }
  if (is_cramped && was_throttled_again) {
    first_reclaim_ = first_reclaim_ == Instant{} ? reading.now : first_reclaim_;
    last_reclaim_ = reading.now;
  }
  return last_reclaim_ - first_reclaim_;
}

// Only the time between refusals counts, since a container can come to rest past its memory.high.
Duration StuckWatch::follow(const Reading& reading) {
  const Charges& charges = reading.charges;
  const Usage& usage = reading.usage;
  const bool is_throttled = charges.resident > reading.high + reading.high / kUnthrottledDivisor;
  const bool was_throttled_again =
      std::exchange(throttlings_, charges.throttlings) != charges.throttlings;
  const bool is_refused = charges.has_oom_waiters || (is_throttled && was_throttled_again);
  if (is_refused) {
    last_refusal_ = reading.now;
  }
  is_held_back_ = is_throttled || (reading.high >= Cgroup::kUnlimited &&
                                   reading.now - last_refusal_ < kTimeToTryAgain);

  const bool has_moved =
      std::max(usage.swapped, swapped_) - std::min(usage.swapped, swapped_) > kKernelCountBatch;
  if (has_moved) {
    swapped_ = usage.swapped;
  }
  const bool may_get_room = charges.swap + kLeastUsefulAllowance > reading.allowance
                                ? usage.writeback > kLeastUsefulAllowance
                                : usage.writeback != 0 || has_moved || reading.is_host_swap_full;
  if (!is_held_back_ || may_get_room) {
    first_refusal_.reset();
  } else if (is_refused && !first_refusal_) {
    first_refusal_ = reading.now;
  }
  return std::max(first_refusal_ ? last_refusal_ - *first_refusal_ : Duration{},
                  follow_margin(reading, was_throttled_again));
}

}  // namespace spillway::limits
