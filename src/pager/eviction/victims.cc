#include "pager/eviction/victims.h"

#include <algorithm>
#include <cmath>

#include "base/size.h"

namespace spillway::pager {
namespace {

constexpr Duration kRankingLifetime = 30ms;
constexpr int kLifetimePerRanking = 30;
// A sample of a hot region costs two or three faults, so sampling adds a tenth at the most.
constexpr size_t kFaultsPerSample = 32;
// Evicting a whole region by mistake costs as much as dozens of samples, so it justifies two.
constexpr size_t kEvictedPagesPerFault = kRegionPages / (2 * kFaultsPerSample);
constexpr size_t kMostSamplesAtOnce = 64;

bool can_evict_from(const PagedSpace& space) {
  const auto injected = space.process().injected();
  return injected && injected->helper->alive() && !injected->helper->is_held_up();
}

}  // namespace

Victims::Key Victims::key_of(const Victim& victim) {
  return victim.object ? Key{victim.object.get(), victim.base}
                       : Key{victim.space.get(), victim.base};
}

std::optional<Victim> Victims::next(bool faults_wait_for_room) {
  const std::lock_guard lock(mutex_);
  const Instant now = monotonic_now();
  if (best_last_.empty() || (now > stale_at_ && !best_last_.back().relative)) {
    rank(faults_wait_for_room, now);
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
    if (being_reclaimed_.insert(key_of(best)).second) {
      return best;
    }
  }
  return std::nullopt;
}

void Victims::finish(const Victim& victim, size_t evicted, bool some_were_shared) {
  const std::lock_guard lock(mutex_);
  random_faults_ += evicted / kEvictedPagesPerFault;
  being_reclaimed_.erase(key_of(victim));
  if (!some_were_shared || victim.relative) {
    return;
  }
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    if (space != victim.space && can_evict_from(*space)) {
      best_last_.push_back({space, victim.base, Extent::kThorough, true});
    }
  }
}

void Victims::rank(bool faults_wait_for_room, Instant now) {
  // What was shared with a process that has gone may not be costly any more.
  const bool one_has_gone = std::exchange(spaces_dropped_, spaces_.dropped()) != spaces_.dropped();
  const std::vector<SpaceRegistry::Pointer> spaces = spaces_.all();
  Ranking ranking(stats_, spaces.size(), faults_wait_for_room, now);
  for (uint32_t i = 0; i < spaces.size(); ++i) {
    if (!can_evict_from(*spaces[i])) {
      continue;
    }
    random_faults_ += spaces[i]->random_faults.exchange(0);
    spaces[i]->for_each_region([&](uintptr_t base, Region& region) {
      region.heat.costly_pages = one_has_gone ? 0 : region.heat.costly_pages;
      const bool busy = being_reclaimed_.contains({spaces[i].get(), base});
      const size_t resident = busy ? 0 : (region.resident() | region.discard_pending()).size();
      ranking.consider({i, base}, region.heat,
                       {resident, region.kept_slots(), region.out().size()});
    });
  }
  // The objects are numbered after the spaces.
  const std::vector<SharedObjects::Pointer> objects = objects_.all();
  for (uint32_t i = 0; i < objects.size(); ++i) {
    objects[i]->for_each(objects[i]->positions(), [&](uintptr_t base, Region& region) {
      const bool busy =
          !objects[i]->is_evictable() || being_reclaimed_.contains({objects[i].get(), base});
      ranking.consider(
          {static_cast<uint32_t>(spaces.size()) + i, base}, region.heat,
          {busy ? 0 : region.resident().size(), region.kept_slots(), region.out().size()});
    });
  }
  const auto as_victims = [&](const std::vector<Ranking::Candidate>& candidates) {
    std::vector<Victim> victims;
    for (const Ranking::Candidate& candidate : candidates) {
      Victim& victim =
          victims.emplace_back(Victim{.base = candidate.base, .extent = candidate.extent});
      if (candidate.process < spaces.size()) {
        victim.space = spaces[candidate.process];
      } else {
        victim.object = objects[candidate.process - spaces.size()];
      }
    }
    return victims;
  };
  best_last_ = as_victims(ranking.victims());
  random_faults_ = std::min(random_faults_, kMostSamplesAtOnce * kFaultsPerSample);
  to_sample_ = as_victims(ranking.to_sample(random_faults_ / kFaultsPerSample));
  feedback_.bytes_out = ranking.pages_out() * kPageSize;
  feedback_.return_rate = stats_.return_rate();
  feedback_.faults_per_evicted_page = stats_.faults_per_evicted_page();
  // However many regions there are, ranking them takes a small share of the time.
  stale_at_ = now + std::max(kRankingLifetime, kLifetimePerRanking * (monotonic_now() - now));
}

}  // namespace spillway::pager
