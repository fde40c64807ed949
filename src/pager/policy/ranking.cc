#include "pager/policy/ranking.h"

#include <algorithm>
#include <cmath>

namespace spillway::pager {
namespace {

constexpr size_t kLeastRanked = 4;
constexpr size_t kRegionsPerRanked = 48;
// In microseconds a page. While faults wait for room, every thread waits for the page-outs.
constexpr float kPageOutCost = 9;
constexpr float kHurriedPageOutCost = 40;
constexpr float kAwkwardPageCost = 400;
constexpr float kAwkwardFactor = 16;  // The same as a multiple of what an easy page costs.
constexpr size_t kMostSharers = 4;
constexpr size_t kMostSamplesOut = 1024;  // Each costs the pager a table of slots.
constexpr Duration kBetweenSamples = 500ms;
constexpr Duration kUtterIgnorance = 10s;
constexpr int64_t kLeastWorthSampling = 6 * Sample::kPages;

// An eviction has a fixed cost, and scattered pages are dearer to move, so a full region is worth
// more.
float for_pages(float merit, int64_t pages) {
  const float share = static_cast<float>(std::max<int64_t>(pages, 0)) / kRegionPages;
  return merit * std::min(std::sqrt(share), share * 4);
}

std::vector<Ranking::Candidate> best_of(std::vector<Ranking::Candidate> all, size_t count) {
  const auto end = all.begin() + static_cast<ptrdiff_t>(std::min(count, all.size()));
  std::ranges::partial_sort(all, end, std::greater(), &Ranking::Candidate::merit);
  return {std::make_reverse_iterator(end), all.rend()};
}

}  // namespace

void Ranking::consider(Candidate region, Heat& heat, const Counts& counts) {
  pages_out_ += counts.out;
  pages_evicted_ += heat.report(experience_, now_);
  samples_out_ += heat.is_being_sampled() ? 1 : 0;
  if (counts.resident == 0) {
    return;
  }
  const int64_t easy = static_cast<int64_t>(counts.resident) - heat.awkward_pages;
  const float clean = static_cast<float>(heat.rewrites.are_likely() ? 0 : counts.clean) /
                      static_cast<float>(counts.resident);
  const float merit = heat.appraise(
      before_, std::max(1 - clean, 0.0F) * (hurried_ ? kHurriedPageOutCost : kPageOutCost), now_);
  const float quick = for_pages(merit, easy);
  // Evictions of the easy pages say nothing of how cold the others are.
  const float awkward = easy > 0 ? to_seconds<float>(now_ - heat.awkward_since) / kAwkwardPageCost
                                 : merit / kAwkwardFactor;
  // A shared page has to leave every process, and each that wants it back gets a copy of its own.
  const auto sharers = static_cast<float>(std::min(processes_, kMostSharers));
  const float thorough = for_pages(awkward / (sharers * sharers), heat.awkward_pages);
  if (std::max(quick, thorough) > 0) {
    victims_.push_back({region.process, region.base,
                        thorough > quick ? Extent::kThorough : Extent::kEasy,
                        std::max(quick, thorough)});
  }

  // A sample is wanted most where nothing is known, and the region would soon be a victim.
  const Duration ignorance = std::min(heat.ignorance(now_), kUtterIgnorance);
  if (ignorance > kBetweenSamples && easy > kLeastWorthSampling) {
    unknown_.push_back(
        {region.process, region.base, Extent::kSample, to_seconds<float>(ignorance) * quick});
  }
}

std::vector<Ranking::Candidate> Ranking::victims() {
  experience_.advance(std::exchange(pages_evicted_, 0), pages_out_);
  const size_t count = std::max(kLeastRanked, victims_.size() / kRegionsPerRanked);
  return best_of(std::move(victims_), count);
}

std::vector<Ranking::Candidate> Ranking::to_sample(size_t most) {
  return best_of(std::move(unknown_), samples_out_ < kMostSamplesOut ? most : 0);
}

}  // namespace spillway::pager
