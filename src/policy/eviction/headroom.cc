#include "policy/eviction/headroom.h"

#include <algorithm>
#include <cmath>

#include "base/size.h"

namespace spillway::policy {
namespace {

// Demand rises at once, and falls slowly.
constexpr Duration kDemandHalfLife = 500ms;
constexpr Duration kHeadroomLastsFor = 50ms;
// Of the limit.
constexpr uint64_t kMostHeadroomDivisor = 16;
constexpr uint64_t kLeastHeadroomDivisor = 100;

}  // namespace

void Headroom::follow(uint64_t taken, double seconds_since_last) {
  const uint64_t lately = minus_or_zero(taken, taken_.value_or(taken));
  taken_ = taken;
  bytes_per_second_ =
      std::max(static_cast<double>(lately) / seconds_since_last,
               bytes_per_second_ * std::exp2(-seconds_since_last / to_seconds(kDemandHalfLife)));
}

uint64_t Headroom::wanted(uint64_t limit, bool is_spilling) const {
  const auto soon = static_cast<uint64_t>(bytes_per_second_ * to_seconds(kHeadroomLastsFor));
  return std::clamp(is_spilling ? soon : 0, limit / kLeastHeadroomDivisor,
                    limit / kMostHeadroomDivisor);
}

Duration Headroom::time_to_take(uint64_t bytes, Duration least, Duration most) const {
  const double seconds =
      std::min(static_cast<double>(bytes) / (bytes_per_second_ + 1), to_seconds(most));
  return std::max(least, std::chrono::duration_cast<Duration>(seconds * 1s));
}

// That is, within a second at its recent rate.
bool Headroom::may_soon_take(uint64_t free, uint64_t limit) const {
  return free < 2 * limit / kMostHeadroomDivisor &&
         bytes_per_second_ > static_cast<double>(std::max(free, limit / kLeastHeadroomDivisor));
}

}  // namespace spillway::policy
