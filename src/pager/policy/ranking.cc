#include "pager/policy/ranking.h"

#include <algorithm>
#include <cmath>

namespace spillway::pager {
namespace {

// A ranking names this share of the regions, so that it is renewed before it is far out of date.
constexpr size_t kLeastRanked = 4;
constexpr size_t kRegionsPerRanked = 48;
// In microseconds a page. While faults wait for room, every thread waits for the page-outs.
constexpr float kPageOutCost = 9;
constexpr float kHurriedPageOutCost = 40;
constexpr float kPageCostIfCostly = 400;
constexpr float kCostlyOverEasy = 16;  // The same as a multiple of what an easy page costs.
constexpr float kMostScorePerShare = 4;
constexpr size_t kMostSharers = 4;
constexpr size_t kMostSamplesOut = 1024;  // Each costs the pager a table of slots.
constexpr Duration kBetweenSamples = 500ms;
constexpr Duration kLongestUnobserved = 10s;
constexpr int64_t kLeastWorthSampling = 6 * Sample::kPages;

// An eviction has a fixed cost, and scattered pages are dearer to move, so a full region is worth
// more.
float for_pages(float score, int64_t pages) {
  const float share = static_cast<float>(std::max<int64_t>(pages, 0)) / kRegionPages;
  return score * std::min(std::sqrt(share), share * kMostScorePerShare);
}

std::vector<Ranking::Candidate> best_of(std::vector<Ranking::Candidate> all, size_t count) {
  const auto end = all.begin() + static_cast<ptrdiff_t>(std::min(count, all.size()));
  std::ranges::partial_sort(all, end, std::greater(), &Ranking::Candidate::score);
  return {std::make_reverse_iterator(end), all.rend()};
}

}  // namespace

void Ranking::consider(Candidate region, Heat& heat, const Counts& counts) {
  pages_out_ += counts.out;
  pages_evicted_ += heat.report(stats_, now_);
  samples_out_ += heat.is_being_sampled() ? 1 : 0;
  if (counts.resident == 0) {
    return;
  }
  const int64_t easy = static_cast<int64_t>(counts.resident) - heat.costly_pages;
  const float clean = static_cast<float>(heat.rewrites.are_likely() ? 0 : counts.clean) /
                      static_cast<float>(counts.resident);
  const float score = heat.score_as_victim(
      before_, std::max(1 - clean, 0.0F) * (hurried_ ? kHurriedPageOutCost : kPageOutCost), now_);
  const float quick = for_pages(score, easy);
  // Evictions of the easy pages say nothing of how cold the others are.
  const float costly = easy > 0 ? to_seconds<float>(now_ - heat.costly_since) / kPageCostIfCostly
                                : score / kCostlyOverEasy;
  // A shared page has to leave every process, and each that wants it back gets a copy of its own.
  const auto sharers = static_cast<float>(std::min(processes_, kMostSharers));
  const float thorough = for_pages(costly / (sharers * sharers), heat.costly_pages);
  if (std::max(quick, thorough) > 0) {
    victims_.push_back({region.process, region.base,
                        thorough > quick ? Extent::kThorough : Extent::kEasy,
                        std::max(quick, thorough)});
  }

  // A sample is wanted most where nothing is known, and the region would soon be a victim.
  const Duration unobserved = std::min(heat.time_unobserved(now_), kLongestUnobserved);
  if (unobserved > kBetweenSamples && easy > kLeastWorthSampling) {
    unknown_.push_back(
        {region.process, region.base, Extent::kSample, to_seconds<float>(unobserved) * quick});
  }
}

std::vector<Ranking::Candidate> Ranking::victims() {
  stats_.advance(std::exchange(pages_evicted_, 0), pages_out_);
  const size_t count = std::max(kLeastRanked, victims_.size() / kRegionsPerRanked);
  return best_of(std::move(victims_), count);
}

std::vector<Ranking::Candidate> Ranking::to_sample(size_t most) {
  return best_of(std::move(unknown_), samples_out_ < kMostSamplesOut ? most : 0);
}

}  // namespace spillway::pager
