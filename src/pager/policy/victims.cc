#include "pager/policy/victims.h"

#include <algorithm>

namespace spillway::pager {
namespace {

constexpr Duration kRankingLifetime = 10ms;
constexpr size_t kLeastRanked = 4;
constexpr size_t kRegionsPerRanked = 128;
constexpr int kAwkwardCost = 16;
// A sweep has a fixed cost, so a region with fewer pages than this is worth less.
constexpr int64_t kWorthwhilePages = 64;

Duration for_pages(Duration worth, int64_t pages) {
  return worth * std::clamp<int64_t>(pages, 0, kWorthwhilePages) / kWorthwhilePages;
}

struct Appraisal {
  Duration worth;
  uintptr_t base;
  uint32_t space;
  bool thorough;
};

Appraisal appraise(const Region& region, uintptr_t base, uint32_t space, Instant now) {
  const auto easy =
      static_cast<int64_t>((region.resident | region.doomed).size()) - region.awkward_pages;
  const Duration by_heat = region.heat.worth_evicting(now);
  const Duration quick = for_pages(by_heat, easy);
  // Sweeps of the easy pages say nothing of how cold the others are.
  const Duration awkward_idle = easy > 0 ? now - region.awkward_since : by_heat;
  const Duration thorough = for_pages(awkward_idle / kAwkwardCost, region.awkward_pages);
  return {std::max(quick, thorough), base, space, thorough > quick};
}

}  // namespace

std::optional<Victim> Victims::next() {
  if (const Instant now = monotonic_now();
      best_last_.empty() || now - ranked_at_ > kRankingLifetime) {
    rank(now);
  }
  exhausted_ = best_last_.empty();
  if (exhausted_) {
    return std::nullopt;
  }
  Victim best = std::move(best_last_.back());
  best_last_.pop_back();
  return best;
}

void Victims::add_relatives_of(const Victim& victim) {
  for (const AddressSpaces::Pointer& space : spaces_.all()) {
    if (space != victim.space && space->foothold()) {
      best_last_.push_back({space, victim.base, victim.worth, true, true});
    }
  }
  ranked_at_ = monotonic_now() + kRankingLifetime * best_last_.size();
}

void Victims::rank(Instant now) {
  // What was shared with a process that has gone may not be awkward any more.
  const bool one_has_gone = std::exchange(spaces_dropped_, spaces_.dropped()) != spaces_.dropped();
  const std::vector<AddressSpaces::Pointer> spaces = spaces_.all();
  std::vector<Appraisal> all;
  for (uint32_t i = 0; i < spaces.size(); ++i) {
    if (!spaces[i]->foothold()) {
      continue;
    }
    const std::lock_guard lock(*spaces[i]);
    spaces[i]->map().for_each(kUserAddresses, [&](uintptr_t base, Region& region) {
      region.awkward_pages = one_has_gone ? 0 : region.awkward_pages;
      if (const Appraisal appraisal = appraise(region, base, i, now); appraisal.worth > 0s) {
        all.push_back(appraisal);
      }
    });
  }
  const size_t count = std::min(all.size(), std::max(kLeastRanked, all.size() / kRegionsPerRanked));
  std::ranges::partial_sort(all, all.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                            &Appraisal::worth);
  best_last_.clear();
  for (size_t i = count; i-- > 0;) {
    best_last_.push_back({spaces[all[i].space], all[i].base, all[i].worth, all[i].thorough});
  }
  ranked_at_ = now;
}

}  // namespace spillway::pager
