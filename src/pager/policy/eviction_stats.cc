#include "pager/policy/eviction_stats.h"

#include <algorithm>
#include <cmath>

#include "pager/pages/page_set.h"

namespace spillway::pager {
namespace {

constexpr uint64_t kShortestHorizon = 32 * kRegionPages;
// Evidence that has had less than this share of the time out is given the benefit of the doubt.
constexpr float kShareForVerdict = 0.02;
constexpr float kAssumedFaultsPerPage = 0.1;

void fade(EvictionStats::Outcome& outcome, float factor) {
  outcome = {outcome.page_seconds * factor, outcome.pages_back * factor, outcome.faults * factor};
}

}  // namespace

EvictionStats::Outcome& EvictionStats::Outcome::operator+=(const Outcome& other) {
  page_seconds += other.page_seconds;
  pages_back += other.pages_back;
  faults += other.faults;
  return *this;
}

void EvictionStats::add(Evidence evidence, const Outcome& outcome) {
  by_evidence_[static_cast<size_t>(evidence)] += outcome;
  all_ += outcome;
}

void EvictionStats::advance(uint64_t evicted, uint64_t out) {
  clock_ += evicted;
  // It shrinks no faster than the clock runs, or a phase with few pages out would wipe out all.
  horizon_ = std::max({out, kShortestHorizon, minus_or_zero(horizon_, evicted)});
  const float factor = std::exp(-static_cast<float>(evicted) / static_cast<float>(horizon_));
  for (Outcome& outcome : by_evidence_) {
    fade(outcome, factor);
  }
  fade(all_, factor);
  evicted_ = (evicted_ + static_cast<float>(evicted)) * factor;
}

float EvictionStats::return_rate(Evidence evidence) const {
  return of(evidence).pages_back /
         (of(evidence).page_seconds + kShareForVerdict * all_.page_seconds + 1);
}

float EvictionStats::faults_per_evicted_page() const {
  return all_.faults / (evicted_ + kRegionPages);
}

float EvictionStats::faults_per_page(Evidence evidence) const {
  const float overall = (all_.faults + kAssumedFaultsPerPage) / (all_.pages_back + 1);
  return (of(evidence).faults + overall * kRegionPages) / (of(evidence).pages_back + kRegionPages);
}

}  // namespace spillway::pager
