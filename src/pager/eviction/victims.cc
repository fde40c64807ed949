#include "pager/eviction/victims.h"

#include <algorithm>
#include <cmath>

#include "base/knob.h"
#include "base/size.h"

namespace spillway::pager {
namespace {

constexpr Duration kRankingLifetime = 30ms;
constexpr size_t kLeastRanked = 4;
constexpr size_t kRegionsPerRanked = 48;
constexpr float kAwkwardCost = 16;
constexpr size_t kMostSharers = 4;
// A sample of a hot region costs two or three faults, so sampling adds a tenth at the most.
constexpr size_t kFaultsPerSample = 32;
constexpr size_t kMostSamplesAtOnce = 64;
constexpr size_t kMostSamplesOut = 1024;  // Each costs the pager a table of slots.
constexpr Duration kBetweenSamples = 500ms;
constexpr Duration kUtterIgnorance = 10s;
constexpr int64_t kLeastWorthSampling = 6 * Sample::kPages;

// A sweep has a fixed cost, and scattered pages are dearer to move, so a full region is worth more.
Payoff for_pages(Payoff payoff, int64_t pages) {
  const float share = static_cast<float>(std::max<int64_t>(pages, 0)) / kRegionPages;
  return payoff * std::min(std::sqrt(share), share * 4);
}

int64_t easy_pages(const Region& region) {
  return static_cast<int64_t>((region.resident() | region.discard_pending()).size()) -
         region.heat.awkward_pages;
}

// A scan must miss something on every pass. If that is what it missed last time, and has not
// changed, nothing need be written.
float bonus_for_clean(const Region& region, Instant now) {
  if ((!region.heat.is_scanned(now) && !KNOB("CLEANALL", 0)) || region.heat.rewrites.are_likely()) {
    return 1;
  }
  const auto kept = static_cast<float>(region.kept_slots());
  return 1 +
         float(KNOB("CLEAN", 1)) *
             std::min(kept / static_cast<float>(std::max<int64_t>(easy_pages(region), 1)), 1.0F);
}

struct Appraisal {
  float merit;
  Victim::Extent extent;
  uintptr_t base;
  uint32_t space;
};

Appraisal appraise(const Region& region, const Experience& experience, size_t processes,
                   Instant now) {
  const int64_t easy = easy_pages(region);
  const Payoff by_heat = region.heat.payoff(experience, now);
  const Payoff quick = for_pages(by_heat, easy) * bonus_for_clean(region, now);
  // Sweeps of the easy pages say nothing of how cold the others are.
  const Payoff awkward = easy > 0 ? to_seconds<float>(now - region.heat.awkward_since) : by_heat;
  // A shared page has to leave every process, and each that wants it back gets a copy of its own.
  const auto sharers = static_cast<float>(std::min(processes, kMostSharers));
  const Payoff thorough =
      for_pages(awkward / (kAwkwardCost * sharers * sharers), region.heat.awkward_pages);
  return thorough > quick ? Appraisal{thorough, Victim::Extent::kThorough}
                          : Appraisal{quick, Victim::Extent::kEasy};
}

// How much a sample is wanted: most where nothing is known, and the region would soon be a victim.
float curiosity(const Region& region, Payoff payoff, Instant now) {
  const Duration ignorance = std::min(region.heat.ignorance(now), kUtterIgnorance);
  return ignorance > kBetweenSamples && easy_pages(region) > kLeastWorthSampling
             ? to_seconds<float>(ignorance) + payoff
             : 0;
}

// A region that a scan has passed, and is due to pass again.
struct Scanned {
  float share_out;
  std::optional<size_t> appraisal;
};

// A scan waits where its missing pages lie close together, and threads that share one wait for the
// slowest. So victims behind scans count for more where few of their neighbours are out.
void spread(std::span<const Scanned> scanned, std::span<Appraisal> appraisals) {
  constexpr size_t kNeighbours = 8;
  constexpr float kSparse = 0.15;
  std::vector<float> out_before{0};
  for (const Scanned& region : scanned) {
    out_before.push_back(out_before.back() + region.share_out);
  }
  const auto crowding = [&](size_t from, size_t to) {
    return (out_before[to] - out_before[from]) / static_cast<float>(to - from) + kSparse;
  };
  for (size_t i = 0; i < scanned.size(); ++i) {
    if (const auto index = scanned[i].appraisal) {
      appraisals[*index].merit *=
          crowding(0, scanned.size()) /
          crowding(minus_or_zero(i, kNeighbours), std::min(i + kNeighbours + 1, scanned.size()));
    }
  }
}

std::vector<Victim> best_of(std::span<Appraisal> all, size_t count,
                            std::span<const SpaceRegistry::Pointer> spaces) {
  count = std::min(count, all.size());
  std::ranges::partial_sort(all, all.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                            &Appraisal::merit);
  std::vector<Victim> best_last;
  for (size_t i = count; i-- > 0;) {
    best_last.push_back({spaces[all[i].space], all[i].base, all[i].extent});
  }
  return best_last;
}

// The regions that could be swept next.
class Candidates {
 public:
  // In order of address. One that is not `eligible` still counts as a neighbour.
  void consider(const Region& region, const Appraisal& appraisal, bool eligible, Instant now) {
    if (region.heat.is_scanned(now)) {
      scanned_.push_back({static_cast<float>(region.out().size()) / kRegionPages,
                          eligible ? std::optional(all_.size()) : std::nullopt});
    }
    if (eligible) {
      all_.push_back(appraisal);
    }
  }

  std::vector<Victim> best(std::span<const SpaceRegistry::Pointer> spaces) && {
    spread(scanned_, all_);
    return best_of(all_, std::max(kLeastRanked, all_.size() / kRegionsPerRanked), spaces);
  }

 private:
  std::vector<Appraisal> all_;
  std::vector<Scanned> scanned_;
};

// The regions that could be sampled next.
class Unknowns {
 public:
  void consider(const Region& region, const Appraisal& appraisal, Instant now) {
    samples_out_ += region.heat.is_being_sampled() ? 1 : 0;
    if (const float merit = curiosity(region, appraisal.merit, now); merit > 0) {
      all_.push_back({merit, Victim::Extent::kSample, appraisal.base, appraisal.space});
    }
  }

  size_t most_samples() const { return samples_out_ < kMostSamplesOut ? kMostSamplesAtOnce : 0; }

  std::vector<Victim> best(size_t count, std::span<const SpaceRegistry::Pointer> spaces) && {
    return best_of(all_, count, spaces);
  }

 private:
  std::vector<Appraisal> all_;
  size_t samples_out_ = 0;
};

// A few regions at a time, so that a change of layout need not wait for all of them.
void survey(PagedSpace& space, const auto& visit) {
  constexpr size_t kRegionsAtOnce = 32;
  for (uintptr_t next = 0; true;) {
    const std::shared_lock layout(space.layout_lock());
    const auto regions = space.map().regions_from(next, kRegionsAtOnce);
    for (const auto& [base, region] : regions) {
      const std::lock_guard lock(*region);
      visit(base, *region);
    }
    if (regions.size() < kRegionsAtOnce) {
      return;
    }
    next = regions.back().first + kRegionBytes;
  }
}

}  // namespace

std::optional<Victim> Victims::next() {
  const std::lock_guard lock(mutex_);
  const Instant now = monotonic_now();
  if (best_last_.empty() || (now - ranked_at_ > kRankingLifetime && !best_last_.back().relative)) {
    rank(now);
  }
  return take_from(best_last_);
}

std::optional<Victim> Victims::next_to_sample() {
  const std::lock_guard lock(mutex_);
  auto victim = take_from(to_sample_);
  random_faults_ -= victim ? kFaultsPerSample : 0;
  return victim;
}

std::optional<Victim> Victims::take_from(std::vector<Victim>& best_last) {
  while (!best_last.empty()) {
    Victim best = std::move(best_last.back());
    best_last.pop_back();
    if (being_reclaimed_.emplace(best.space.get(), best.base).second) {
      return best;
    }
  }
  return std::nullopt;
}

void Victims::finish(const Victim& victim, bool some_were_shared) {
  const std::lock_guard lock(mutex_);
  being_reclaimed_.erase({victim.space.get(), victim.base});
  if (!some_were_shared || victim.relative) {
    return;
  }
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    if (space != victim.space && space->process().injected()) {
      best_last_.push_back({space, victim.base, Victim::Extent::kThorough, true});
    }
  }
}

// One survey serves the victims, the samples and the experience, since it holds up faults.
void Victims::rank(Instant now) {
  // What was shared with a process that has gone may not be awkward any more.
  const bool one_has_gone = std::exchange(spaces_dropped_, spaces_.dropped()) != spaces_.dropped();
  const std::vector<SpaceRegistry::Pointer> spaces = spaces_.all();
  Candidates candidates;
  Unknowns unknowns;
  Experience lately;
  uint64_t pages_out = 0;
  for (uint32_t i = 0; i < spaces.size(); ++i) {
    if (!spaces[i]->process().injected()) {
      continue;
    }
    random_faults_ += spaces[i]->random_faults.exchange(0);
    survey(*spaces[i], [&](uintptr_t base, Region& region) {
      pages_out += region.out().size();
      region.heat.contribute(lately, now);
      region.heat.awkward_pages = one_has_gone ? 0 : region.heat.awkward_pages;
      Appraisal appraisal = appraise(region, experience_, spaces.size(), now);
      appraisal.base = base;
      appraisal.space = i;
      const bool eligible =
          appraisal.merit > 0 && !being_reclaimed_.contains({spaces[i].get(), base});
      candidates.consider(region, appraisal, eligible, now);
      unknowns.consider(region, appraisal, now);
    });
  }
  experience_ = lately;
  bytes_out_ = pages_out * kPageSize;
  recent_payoff_ = lately.exchange();
  best_last_ = std::move(candidates).best(spaces);
  random_faults_ = std::min(random_faults_, unknowns.most_samples() * kFaultsPerSample);
  to_sample_ = std::move(unknowns).best(random_faults_ / kFaultsPerSample, spaces);
  ranked_at_ = now;
}

}  // namespace spillway::pager
