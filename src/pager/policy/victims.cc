#include "pager/policy/victims.h"

#include <algorithm>
#include <cmath>

namespace spillway::pager {
namespace {

constexpr Duration kRankingLifetime = 10ms;
constexpr size_t kLeastRanked = 4;
constexpr size_t kRegionsPerRanked = 128;
constexpr float kAwkwardCost = 16;
constexpr size_t kMostSharers = 4;

// A sweep has a fixed cost, and scattered pages are dearer to move, so a full region is worth more.
Payoff for_pages(Payoff payoff, int64_t pages) {
  const float share = static_cast<float>(std::max<int64_t>(pages, 0)) / kRegionPages;
  return payoff * std::min(std::sqrt(share), share * 4);
}

struct Appraisal {
  Payoff payoff;
  uintptr_t base;
  uint32_t space;
  bool thorough;
};

Appraisal appraise(const Region& region, const Experience& experience, size_t processes,
                   Instant now) {
  const auto easy =
      static_cast<int64_t>((region.resident | region.doomed).size()) - region.awkward_pages;
  const Payoff by_heat = region.heat.payoff(experience, now);
  const Payoff quick = for_pages(by_heat, easy);
  // Sweeps of the easy pages say nothing of how cold the others are.
  const Payoff awkward =
      easy > 0 ? std::chrono::duration<float>(now - region.awkward_since).count() : by_heat;
  // A shared page has to leave every process, and each that wants it back gets a copy of its own.
  const auto sharers = static_cast<float>(std::min(processes, kMostSharers));
  const Payoff thorough =
      for_pages(awkward / (kAwkwardCost * sharers * sharers), region.awkward_pages);
  return {.payoff = std::max(quick, thorough), .thorough = thorough > quick};
}

}  // namespace

std::optional<Victim> Victims::next() {
  const std::lock_guard lock(mutex_);
  const Instant now = monotonic_now();
  if (best_last_.empty() || (now - ranked_at_ > kRankingLifetime && !best_last_.back().relative)) {
    rank(now);
  }
  while (!best_last_.empty()) {
    Victim best = std::move(best_last_.back());
    best_last_.pop_back();
    if (being_swept_.emplace(best.space.get(), best.base).second) {
      return best;
    }
  }
  return std::nullopt;
}

void Victims::finish(const Victim& victim, bool some_were_shared) {
  const std::lock_guard lock(mutex_);
  being_swept_.erase({victim.space.get(), victim.base});
  if (!some_were_shared || victim.relative) {
    return;
  }
  for (const AddressSpaces::Pointer& space : spaces_.all()) {
    if (space != victim.space && space->foothold()) {
      best_last_.push_back({space, victim.base, true, true});
    }
  }
}

void Victims::rank(Instant now) {
  // What was shared with a process that has gone may not be awkward any more.
  const bool one_has_gone = std::exchange(spaces_dropped_, spaces_.dropped()) != spaces_.dropped();
  const std::vector<AddressSpaces::Pointer> spaces = spaces_.all();
  std::vector<Appraisal> all;
  Experience lately;
  for (uint32_t i = 0; i < spaces.size(); ++i) {
    if (!spaces[i]->foothold()) {
      continue;
    }
    const std::lock_guard lock(*spaces[i]);
    spaces[i]->map().for_each(kUserAddresses, [&](uintptr_t base, Region& region) {
      region.heat.contribute(lately, now);
      region.awkward_pages = one_has_gone ? 0 : region.awkward_pages;
      const Appraisal appraisal = appraise(region, experience_, spaces.size(), now);
      if (appraisal.payoff > 0 && !being_swept_.contains({spaces[i].get(), base})) {
        all.push_back({appraisal.payoff, base, i, appraisal.thorough});
      }
    });
  }
  experience_ = lately;
  recent_payoff_ = lately.all.payoff();
  const size_t count = std::min(all.size(), std::max(kLeastRanked, all.size() / kRegionsPerRanked));
  std::ranges::partial_sort(all, all.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                            &Appraisal::payoff);
  best_last_.clear();
  for (size_t i = count; i-- > 0;) {
    best_last_.push_back({spaces[all[i].space], all[i].base, all[i].thorough});
  }
  ranked_at_ = now;
}

}  // namespace spillway::pager
