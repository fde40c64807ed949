#include "pager/limit/kernel_caches.h"

#include "os/threads.h"

namespace spillway::pager {
namespace {

// Page cache goes too, so it is done only for a gain that matters.
constexpr int64_t kLimitOverLeastGain = 8;
// What could not be dropped may have been in use then. This is less than a hopeless container gets.
constexpr Duration kDropAgainWhenFullAfter = 1s;

}  // namespace

void KernelCaches::review(const MemoryBudget::Reading& reading, Instant now) {
  const int64_t kernel = reading.unpageable() - reading.unpageable_shared;
  if (dropping_.valid()) {
    if (dropping_.wait_for(0s) == std::future_status::ready) {
      dropping_.get();
      dropped_at_ = now;
    }
    least_since_drop_ = std::min(least_since_drop_, kernel);
    return;
  }
  least_since_drop_ = std::min(least_since_drop_, kernel);
  const int64_t least_gain = reading.limit / kLimitOverLeastGain;
  const bool has_grown =
      reading.free < reading.watermarks.plenty && kernel - least_since_drop_ > least_gain;
  const bool is_last_hope = reading.free < reading.watermarks.throttle && kernel > least_gain &&
                            now - dropped_at_ > kDropAgainWhenFullAfter;
  if (has_grown || is_last_hope) {
    least_since_drop_ = kernel;
    dropping_ = start_task("drop-caches", [this, kernel] { cgroup_.drop_caches(kernel); });
  }
}

}  // namespace spillway::pager
