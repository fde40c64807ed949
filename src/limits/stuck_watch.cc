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
  return first_refusal_ ? last_refusal_ - *first_refusal_ : Duration{};
}

}  // namespace spillway::limits
