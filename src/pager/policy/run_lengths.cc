#include "pager/policy/run_lengths.h"

#include <algorithm>
#include <limits>

namespace spillway::pager {
namespace {

// An observation's weight falls to a third over this many later ones.
constexpr float kRunsRemembered = 48;
// One choice in so many fetches less than seems best, or there would be no learning that less does.
constexpr unsigned kChoicesPerExperiment = 8;

}  // namespace

size_t RunLengths::level_above(size_t pages) {
  return std::ranges::upper_bound(kLengths, pages) - kLengths.begin();
}

size_t RunLengths::choose(size_t fetched, float fault_cost) {
  const size_t lowest = level_above(fetched);
  // The expected cost, in pages, of a run that has outlasted every level below the index.
  std::array<float, kLevels + 1> cost_from{};
  size_t best = lowest;
  for (size_t from = kLevels; from-- > lowest;) {
    const size_t so_far = from == 0 ? 0 : kLengths[from - 1];
    float chance = 1;
    cost_from[from] = std::numeric_limits<float>::max();
    for (size_t to = from; to < kLevels; ++to) {
      chance *= levels_[to].chance();
      const float cost =
          static_cast<float>(kLengths[to] - so_far) + chance * (fault_cost + cost_from[to + 1]);
      if (cost < cost_from[from]) {
        cost_from[from] = cost;
        best = to;
      }
    }
  }
  if (best > lowest && ++choices_ % kChoicesPerExperiment == 0) {
    best = lowest + choices_ / kChoicesPerExperiment % (best - lowest);
  }
  return kLengths[best];
}

// A run that did not outlast the fetch ended at one of the levels that it spanned. The blame is
// shared among those by how likely each was to be the one.
void RunLengths::observe(size_t before, size_t after, bool outlasted) {
  const size_t first = level_above(before);
  const size_t end = std::min(level_above(after), kLevels);
  float all = 1;
  for (size_t level = first; level < end; ++level) {
    all *= levels_[level].chance();
  }
  float so_far = 1;
  float reached = 1;
  for (size_t level = first; level < end; ++level) {
    Survival& survival = levels_[level];
    so_far *= survival.chance();
    const float went_on = outlasted ? 1 : std::max(so_far - all, 0.0F) / std::max(1 - all, 1e-6F);
    const float fading = 1 - reached / kRunsRemembered;
    survival.reached = survival.reached * fading + reached;
    survival.outlasted = survival.outlasted * fading + went_on;
    reached = went_on;
  }
}

}  // namespace spillway::pager
