#include "pager/policy/fault_around.h"

#include <algorithm>
#include <cmath>

#include "base/knob.h"

namespace spillway::pager {
namespace {

// What "about to be used" and "busy lately" mean.
#define kSoon std::chrono::milliseconds(int(KNOB("SOON", 150)))
// Probes are placed at every fault until there have been a few, and then at one in so many.
#define kFaultsPerProbe uint32_t(KNOB("FPP", 12))
constexpr float kFewProbes = 12;
constexpr float kProbesRemembered = 48;

constexpr std::array<size_t, 3> kSizes{16, kMaxFaultPages, kRegionPages};  // By distance.

PageSet around(size_t page, size_t distance) {
  const size_t size = kSizes[distance];
  const size_t first = std::min(minus_or_zero(page, size * 3 / 8), kRegionPages - size);
  return PageSet::within(0, Range::of_pages(first * kPageSize, size));
}

}  // namespace

std::optional<size_t> FaultAround::Activity::probe(Instant now) const {
  return now < probe_until_ ? std::optional<size_t>(probe_) : std::nullopt;
}

bool FaultAround::ends_probe(Activity& activity, size_t page, Instant now) {
  if (activity.probe(now) != page) {
    return false;
  }
  activity.probe_until_ = {};
  probes_[activity.probe_degree_][activity.probe_distance_].hits += 1;
  return true;
}

PageSet FaultAround::choose(Activity& activity, size_t page, const PageSet& missing,
                            const Stakes& stakes, Instant now) {
  const float quiet = to_seconds<float>(now - std::exchange(activity.last_fault_, now));
  activity.recent_faults_ =
      activity.recent_faults_ * std::exp(-std::max(quiet, 0.0F) / to_seconds<float>(kSoon)) + 1;
  const size_t degree = std::min<size_t>(std::lround(std::log2(activity.recent_faults_ * kRegionPages / std::max<size_t>(missing.size(), KNOB("MM", 64)))), kDegrees - 1);

  const uint32_t random = ++faults_ * 0x9E3779B1;
  const size_t distance = (random >> 8) % kDistances;
  Probes& probes = probes_[degree][distance];
  if (!activity.probe(now) && (probes.placed < kFewProbes || (random >> 20) % kFaultsPerProbe == 0)) {
    const PageSet nearer = distance > 0 ? around(page, distance - 1) : PageSet::only(page);
    if (const PageSet ring = (around(page, distance) - nearer) & missing; !ring.empty()) {
      activity.probe_ = (ring - ring.first((random >> 12) % ring.size())).next(0);
      activity.probe_until_ = now + kSoon;
      activity.probe_degree_ = degree;
      activity.probe_distance_ = distance;
      probes.placed = probes.placed * (1 - 1 / kProbesRemembered) + 1;
      probes.hits = probes.hits * (1 - 1 / kProbesRemembered);
    }
  }

  // Use that is too slow for a probe to see still adds up. Once the faults have cost as much as the
  // rest of the region would, that is fetched, if it is busier than what would make way.
  const auto rest = static_cast<float>(missing.size());
  const float rate = (activity.recent_faults_ - 1) / to_seconds<float>(kSoon) / std::max(rest, 1.0F);
  if (static_cast<float>(++activity.faults_) * stakes.fault_cost * float(KNOB("RENT", 1)) > std::max(rest, 64.0F) &&
      rate > stakes.return_rate * float(KNOB("MARGIN", 4))) {
    activity.faults_ = 0;
    return ~PageSet();
  }

  const float displaced_used = 1 - std::exp(-stakes.return_rate * to_seconds<float>(kSoon));
  for (size_t widest = kDistances; widest-- > 0;) {
    const Probes& seen = probes_[degree][widest];
    // One hit is put down to chance.
    const float used = std::clamp((seen.hits - 1) / (seen.placed + 1), 0.0F, 1.0F);
    // Left to the next smaller size, the pages that are used would cost a fault for each such lot.
    const float gain = stakes.fault_cost / static_cast<float>(widest > 0 ? kSizes[widest - 1] : 1);
    if ((used - displaced_used) * gain > 1 - used) {
      return around(page, widest);
    }
  }
  return {};
}

}  // namespace spillway::pager
