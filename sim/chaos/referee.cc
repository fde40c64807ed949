#include "sim/chaos/referee.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/size.h"

namespace spillway::sim {
namespace {

constexpr Duration kReclaimPromise = 2s;
constexpr Duration kTimeToCatchUp = 3s;  // For a late reclaim, once the disk works.
constexpr Duration kFreeingPromise = 30s;

TenantStats holdings_of(const std::vector<TenantStats>& tenants, const Resident& container) {
  const auto found = std::ranges::find(tenants, container.name(), &TenantStats::name);
  return found == tenants.end() ? TenantStats() : *found;
}

}  // namespace

void Referee::note_destroyed(const Host& host) {
  reclaims_.remove_if([&](const Reclaim& reclaim) { return &reclaim.host == &host; });
  hosts_[host.index].late_target.reset();
  lying_.erase(&host);
  harmed_.insert(&host);
  excuse_the_unprotected();
}

void Referee::note_restarted(const Host& host, bool on_another_disk) {
  reclaims_.remove_if([&](const Reclaim& reclaim) { return &reclaim.host == &host; });
  hosts_[host.index].late_target.reset();
  hosts_[host.index].has_restarted = true;
  note_trouble(host);  // Its leases begin anew.
  const DonorStats stats = host.donor->stats();
  if (on_another_disk && stats.parked_bytes + stats.retained_bytes != 0) {
    harmed_.insert(&host);
    excuse_the_unprotected();
  }
}

void Referee::note_lying(const Host& host) {
  for (const Resident& container : cluster_.containers()) {
    if (holdings_of(host.donor->tenants(), container).lent_bytes > 0) {
      lied_to_.insert(&container);
    }
  }
  lying_.insert(&host);
  harmed_.insert(&host);
  excuse_the_unprotected();
}

void Referee::note_paused(const Resident& container) {
  paused_at_.emplace(&container, now());
}

void Referee::note_healed() {
  for (HostState& host : hosts_) {
    host.calm_since = std::min(host.calm_since, now());
    host.thawed_at = std::min(host.thawed_at, now());
  }
  paused_at_.clear();
  unusable_ = nullptr;
}

void Referee::note_recovered() {
  check();
  harmed_ = lying_;
  excused_.clear();
  excuse_the_unprotected();
}

void Referee::reclaim(Host& host, uint64_t bytes) {
  const uint64_t used = host.machine.memory().used();
  const auto entry = reclaims_.insert(reclaims_.end(), {host, now(), minus_or_zero(used, bytes)});
  entry->follows_restart = hosts_[host.index].has_restarted &&
                           host.donor->stats().unsaved_bytes > host.options.unsaved_limit;
  host.donor->reclaim(bytes, [this, entry](const ReclaimReport& report) {
    finish(*entry, report);
    reclaims_.erase(entry);
  });
}

void Referee::finish(const Reclaim& reclaim, const ReclaimReport& report) {
  Host& host = reclaim.host;
  check_deadline(reclaim);
  demand(host.machine.memory().used() <=
             std::max(reclaim.target + report.overdue_bytes, host.donor->stats().offer_bytes),
         "P3", host.options.site.host + " said that it had reclaimed, but still has the memory");
  HostState& state = hosts_[host.index];
  const bool was_frozen = state.thawed_at >= reclaim.start;
  if (report.overdue_bytes != 0) {
    demand(reclaim.follows_restart ||
               (host.options.unsaved_limit != 0 && (reclaim.may_be_late || was_frozen)),
           "P3",
           host.options.site.host + " is late with a reclaim that its disk could have served");
    state.late_target = reclaim.target;
    state.late_since = now();
    state.is_late_for_its_disk |= reclaim.may_be_late || reclaim.follows_restart;
  }
  reclaimed_.parked_bytes += report.parked_bytes;
  reclaimed_.overdue_bytes += report.overdue_bytes;
}

void Referee::check_overdue_memory(const Host& host) {
  HostState& state = hosts_[host.index];
  if (!state.late_target) {
    state.is_late_for_its_disk = false;
    return;
  }
  const DonorStats stats = host.donor->stats();
  if (host.machine.memory().used() <= std::max(*state.late_target, stats.offer_bytes)) {
    return state.late_target.reset();
  }
  demand(stats.overdue_bytes != 0, "P3", host.options.site.host + " hides that memory is overdue");
  SimulatedDisk& disk = host.machine.disk();
  state.is_late_for_its_disk |= disk.writes_fail || disk.is_hung();
  demand(state.is_late_for_its_disk || state.thawed_at >= now() - kReclaimPromise, "P3",
         host.options.site.host + " took over 2 s to reclaim after it had thawed");
  demand(std::max(state.late_since, state.calm_since) >= now() - kTimeToCatchUp, "P3",
         host.options.site.host + " has memory overdue although its disk works again");
}

void Referee::check_deadline(const Reclaim& reclaim) {
  const Instant start = std::max(reclaim.start, hosts_[reclaim.host.index].thawed_at);
  demand(start >= now() - kReclaimPromise, "P3",
         reclaim.host.options.site.host + " took over 2 s to reclaim");
}

void Referee::excuse_the_unprotected() {
  for (const Resident& container : cluster_.containers()) {
    if (!survives_harm(container)) {
      excused_.insert(&container);
    }
  }
}

bool Referee::survives_harm(const Resident& container) const {
  std::set<size_t> racks;
  size_t hosts = 0;
  for (const Host* host : harmed_) {
    if (host != &container.host) {
      racks.insert(host->rack);
      ++hosts;
    }
  }
  return hosts <= container.protection().spare ||
         (racks.size() == 1 && has_enough_racks(container));
}

size_t Referee::count_racks_for(const Resident& container) const {
  std::set<size_t> racks;
  for (const Host& host : cluster_.hosts()) {
    if (&host != &container.host) {
      racks.insert(host.rack);
    }
  }
  return racks.size();
}

bool Referee::has_enough_racks(const Resident& container) const {
  const Protection protection = container.protection();
  return count_racks_for(container) * protection.spare >= protection.width();
}

// It has two spares or more, and yet the loss of a rack and a host would take it.
bool Referee::is_crowded(const StripePlacement& stripe) const {
  const auto rack_of = [this](const Address& donor) { return cluster_.host_at(donor).rack; };
  const auto fills_its_rack = [&](const Address& donor) {
    return std::ranges::count(stripe.donors, rack_of(donor), rack_of) >= stripe.shape.spare;
  };
  return stripe.stored_bytes > 0 && stripe.shape.spare > 1 &&
         stripe.donors.size() == stripe.shape.width() &&
         std::ranges::any_of(stripe.donors, fills_its_rack);
}

// Copies need one slab in a rack that they lack. A code moves to a whole new stripe.
bool Referee::has_room_to_spread(const Resident& container, const StripePlacement& stripe) const {
  std::set<size_t> racks_with_room;
  for (const Host& host : cluster_.hosts()) {
    if (&host == &container.host || !host.donor || &host == unusable_) {
      continue;
    }
    const DonorStats stats = host.donor->stats();
    const uint64_t slab = host.options.slab_size;
    // The fair share may keep a sixteenth for another container.
    const uint64_t for_others =
        cluster_.running().size() > 1 ? round_up(stats.offer_bytes / 16 + 1, slab) : 0;
    if (stats.lent_bytes + slab + for_others + host.options.reserve_of(stats.offer_bytes) <=
        stats.offer_bytes) {
      racks_with_room.insert(host.rack);
    }
  }
  if (stripe.shape.is_coded()) {
    return racks_with_room.size() >= stripe.shape.width();
  }
  for (const Address& donor : stripe.donors) {
    racks_with_room.erase(cluster_.host_at(donor).rack);
  }
  return !racks_with_room.empty();
}

bool Referee::is_as_whole_as_can_be(const Resident& container) const {
  const VolumeStats stats = container.volume().stats();
  if (stats.degraded_bytes == 0 || stats.degraded_bytes != stats.crowded_bytes) {
    return stats.degraded_bytes == 0;
  }
  uint64_t stuck_bytes = 0;
  for (const StripePlacement& stripe : container.volume().placement()) {
    if (is_crowded(stripe) && !has_room_to_spread(container, stripe)) {
      stuck_bytes += stripe.stored_bytes;
    }
  }
  return stats.crowded_bytes == stuck_bytes;
}

bool Referee::may_lose_pages(const Resident& container) const {
  return excused_.contains(&container);
}

void Referee::check() {
  for (Reclaim& reclaim : reclaims_) {
    check_deadline(reclaim);
    // A full disk is no excuse, since room was set aside. One that takes no writes excuses only
    // lateness, and never a lost page.
    SimulatedDisk& disk = reclaim.host.machine.disk();
    reclaim.may_be_late |= disk.writes_fail || disk.is_hung();
  }
  for (const Resident& container : cluster_.containers()) {
    check_pages(container);
  }
  for (const Host& host : cluster_.hosts()) {
    check_overdue_memory(host);
    if (host.donor && hosts_[host.index].calm_since < now() - kFreeingPromise) {
      check_leases(host);
    }
  }
}

void Referee::check_pages(const Resident& container) {
  const Container::Record& record = container.record();
  uint64_t& forgiven = forgiven_pages_[&container];
  forgiven = may_lose_pages(container) ? record.lost_pages : forgiven;
  demand(record.wrong_pages == 0, "P2", container.name() + " read a wrong page");
  demand(record.lost_pages == forgiven, "P1", container.name() + " lost a page");
  demand(record.forgotten_pages == 0, "P1", container.name() + " was revived without a page");
  demand(record.failed_page_outs == 0, "P4", container.name() + " had a page-out dropped");
  if (container.is_running()) {
    // These notice at once what a read might never come to, before it is overwritten.
    const VolumeStats stats = container.volume().stats();
    const bool may_be_overdue = record.overdue_pages > 0 && stats.degraded_bytes > 0;
    demand(stats.lost_bytes == 0 || may_lose_pages(container) || may_be_overdue, "P1",
           container.name() + " has pages with too few copies left");
    demand(stats.pages_damaged == 0 || was_lied_to(container), "P1",
           container.name() + " counted on a copy that an honest donor does not have");
    if (has_enough_racks(container)) {
      check_racks(container);
    }
    if (count_racks_for(container) >= container.protection().width()) {
      check_spread(container, stats);
    }
  }
}

void Referee::check_spread(const Resident& container, const VolumeStats& stats) {
  uint64_t crowded_bytes = 0;
  for (const StripePlacement& stripe : container.volume().placement()) {
    crowded_bytes += is_crowded(stripe) ? stripe.stored_bytes : 0;
  }
  demand(crowded_bytes <= stats.degraded_bytes, "P1",
         container.name() + " counts pages as whole that a rack and a host would take");
}

void Referee::check_racks(const Resident& container) {
  for (const StripePlacement& stripe : container.volume().placement()) {
    std::map<size_t, unsigned> members;
    for (const Address& donor : stripe.donors) {
      if (++members[cluster_.host_at(donor).rack] > stripe.shape.spare && stripe.stored_bytes > 0) {
        demand(false, "P1", container.name() + " has pages that one rack's loss would take");
      }
    }
  }
}

void Referee::check_leases(const Host& host) {
  const std::vector<TenantStats> tenants = host.donor->tenants();
  for (const Resident& container : cluster_.containers()) {
    const auto paused = paused_at_.find(&container);
    const Instant silent_since = paused != paused_at_.end() ? paused->second : container.ended_at;
    if (silent_since < now() - kFreeingPromise && holdings_of(tenants, container).lent_bytes > 0) {
      demand(false, "P5",
             fmt::format("{} still lends to {}, which has been silent for 30 s",
                         host.options.site.host, container.name()));
    }
  }
}

uint64_t Referee::held_for(const Resident& container) const {
  uint64_t held = 0;
  for (const Host& host : cluster_.hosts()) {
    const TenantStats here = holdings_of(host.donor->tenants(), container);
    held += here.lent_bytes + here.parked_bytes;
  }
  return held;
}

bool Referee::are_all_leases_held() const {
  return std::ranges::all_of(cluster_.containers(), [this](const Resident& one) {
    return !one.is_running() || held_for(one) >= one.volume().stats().leased_bytes;
  });
}

bool Referee::leases_agree() const {
  return std::ranges::all_of(cluster_.containers(), [this](const Resident& one) {
    return !one.is_running() || held_for(one) == one.volume().stats().leased_bytes;
  });
}

void Referee::check_accounts() {
  for (const Host& host : cluster_.hosts()) {
    const std::vector<TenantStats> tenants = host.donor->tenants();
    uint64_t lent = 0;
    for (const Resident& container : cluster_.containers()) {
      const TenantStats here = holdings_of(tenants, container);
      lent += here.lent_bytes;
      demand(&container.host != &host || here.lent_bytes == 0, "P1",
             container.name() + " has slabs on its own host");
    }
    demand(lent == host.machine.memory().used(), "P5",
           host.options.site.host + " uses memory that is lent to nobody");
  }
  for (const Resident& container : cluster_.containers()) {
    if (container.is_running()) {
      demand(held_for(container) == container.volume().stats().leased_bytes, "P5",
             container.name() + " and its donors disagree on what it has leased");
      demand(container.machine().disk().left.empty(), "P5",
             container.name() + " has left slabs on its disk that no process knows of");
    } else {
      demand(held_for(container) == 0, "P5", container.name() + " has slabs although it is dead");
    }
  }
}

void Referee::demand(bool holds, std::string_view promise, std::string_view complaint) {
  if (!holds && !violation_) {
    violation_ = fmt::format("{} is broken: {}", promise, complaint);
    spdlog::critical(*violation_);
  }
}

}  // namespace spillway::sim
