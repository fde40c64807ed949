#include "pager/policy/fault_around.h"

#include <algorithm>
#include <cmath>

namespace spillway::pager {
namespace {

// What "about to be used" and "busy lately" mean.
constexpr Duration kSoon = 100ms;
// A probe costs a fault only if it is hit, so the fewer that are, the more are placed.
constexpr float kFaultsPerHit = 12;
constexpr float kProbesRemembered = 32;
// A region is fetched whole only if it is this many times as busy as the pages that make way for
// it.
constexpr float kMarginForRegion = 4;
// A thread that gets one page for each fault has most to lose, so its faults count threefold.
constexpr float kExtraWeightOfLoneFaults = 2;
constexpr size_t kEighthsBeforeFault = 3;  // Programs go forwards more often than backwards.

constexpr std::array<size_t, 3> kSizes{16, kMaxFaultPages, kRegionPages};  // By distance.

PageSet around(size_t page, size_t distance) {
  const size_t size = kSizes[distance];
  const size_t first =
      std::min(minus_or_zero(page, size * kEighthsBeforeFault / 8), kRegionPages - size);
  return PageSet::within(0, Range::of_pages(first * kPageSize, size));
}

}  // namespace

float FaultAround::Probes::share_hit() const {
  const float trials = placed + 0.5F;
  const float successes = std::min<float>(hits, trials);
  const float deviation = std::sqrt(successes * (1 - successes / trials));
  return std::max(successes - 0.5F - deviation, 0.0F) / trials;
}

PageSet FaultAround::Activity::probe(Instant now) const {
  return now < probe_until_ ? PageSet::only(probe_) : PageSet();
}

bool FaultAround::ends_probe(Activity& activity, size_t page, Instant now) {
  if (!activity.probe(now).has(page)) {
    return false;
  }
  activity.probe_until_ = {};
  probes_[activity.probe_level_][activity.probe_distance_].hits += 1;
  return true;
}

PageSet FaultAround::choose(Activity& activity, size_t page, const PageSet& missing,
                            const Costs& costs, Instant now) {
  const float soon = to_seconds<float>(kSoon);
  const float quiet =
      std::max(to_seconds<float>(now - std::exchange(activity.last_fault_, now)), 0.0F);
  activity.recent_faults_ = activity.recent_faults_ * std::exp(-quiet / soon) + 1;
  const auto rest = static_cast<float>(std::max<size_t>(missing.size(), 1));
  const float padded_rest = std::max<float>(rest, kMaxFaultPages);
  const size_t level =
      std::min<size_t>(std::lround(std::log2(activity.recent_faults_ * kRegionPages / padded_rest)),
                       kActivityLevels - 1);
  place_probe(activity, page, level, missing, now);

  // Use that is too slow for a probe to see still adds up. Once the faults have cost as much as the
  // rest of the region would, that is fetched, if it is much busier than what would make way.
  const float cost = costs.fault_cost * (1 + kExtraWeightOfLoneFaults * costs.faults_per_page);
  if (static_cast<float>(++activity.faults_) * cost > padded_rest &&
      (activity.recent_faults_ - 1) / soon / rest > costs.return_rate * kMarginForRegion) {
    activity.faults_ = 0;
    return missing - activity.probe(now);
  }

  const float displaced_used = 1 - std::exp(-costs.return_rate * soon);
  for (size_t distance = kDistances; distance-- > 0;) {
    const float used = probes_[level][distance].share_hit();
    // Left to the next smaller size, the pages that are used would cost a fault for each such lot.
    const float gain =
        costs.fault_cost / static_cast<float>(distance > 0 ? kSizes[distance - 1] : 1);
    if ((used - displaced_used) * gain > 1 - used) {
      return (missing & around(page, distance)) - activity.probe(now);
    }
  }
  return {};
}

void FaultAround::place_probe(Activity& activity, size_t page, size_t level, const PageSet& missing,
                              Instant now) {
  // Fibonacci hashing, so that replays repeat. Each of the three choices takes other bits of it.
  const uint32_t random = ++faults_ * 0x9E3779B1;
  const size_t distance = (random >> 8) % kDistances;
  Probes& probes = probes_[level][distance];
  const auto one_in = static_cast<uint32_t>(1 + kFaultsPerHit * probes.share_hit());
  if (now < activity.probe_until_ || (random >> 20) % one_in != 0) {
    return;
  }
  const PageSet nearer = distance > 0 ? around(page, distance - 1) : PageSet::only(page);
  if (const PageSet ring = (around(page, distance) - nearer) & missing; !ring.empty()) {
    activity.probe_ = (ring - ring.first((random >> 12) % ring.size())).next(0);
    activity.probe_until_ = now + kSoon;
    activity.probe_level_ = level;
    activity.probe_distance_ = distance;
    probes.placed = probes.placed * (1 - 1 / kProbesRemembered) + 1;
    probes.hits = probes.hits * (1 - 1 / kProbesRemembered);
  }
}

}  // namespace spillway::pager
