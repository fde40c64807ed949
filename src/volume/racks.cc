#include "volume/racks.h"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/messages.h"

namespace spillway {
namespace {

// With so many heard, the rest are not searched for another zone.
constexpr size_t kHostsThatShowAllZones = 64;
constexpr Duration kOwnNameCheckInterval = 10s;

// Returns whether that has changed anything.
template <typename Value>
bool assign(std::map<Address, Value>& map, const Address& address, const Value& value) {
  const auto [entry, is_new] = map.try_emplace(address, value);
  return is_new || std::exchange(entry->second, value) != value;
}

}  // namespace

bool Racks::note(const Address& address, const Site& site) {
  const auto demands = [this] {
    return std::tuple(count_, least_per_rack(protection()), known_outside_);
  };
  const auto before = demands();
  note_rack(address, site);
  if (site.host != own_.host && assign(zones_, address, site.zone)) {
    has_new_outsiders_ |= outsiders_.erase(address) != 0;
    recount_zones();
  }
  return demands() != before;
}

void Racks::restore_zones(const HostZones& outsiders) {
  zones_ = outsiders_ = outsiders;
  recount_zones();
}

std::optional<HostZones> Racks::take_new_outsiders() {
  return std::exchange(has_new_outsiders_, false) ? std::optional(outsiders_) : std::nullopt;
}

// Earlier ones stay, since a host may be off the list of candidates only for a while.
void Racks::remember(const HostZones& outsiders) {
  for (const auto& [address, zone] : outsiders) {
    has_new_outsiders_ |= assign(outsiders_, address, zone);
  }
  if (outsiders_.size() > kHostsThatShowAllZones) {
    outsiders_ = outsiders;
  }
}

void Racks::note_rack(const Address& address, const Site& site) {
  bool is_news = false;
  if (site.host == own_.host) {
    is_news = own_addresses_.try_emplace(address).second;
  } else {
    is_news = assign(heard_, address, site);
    is_news |= own_addresses_.erase(address) != 0;
  }
  if (is_news && is_own_rack(site) != (std::ranges::count(neighbours_, address) > 0)) {
    refresh();
  } else if (is_news) {
    recount();
  }
}

bool Racks::take_turn_to_be_probed(const Address& address, Instant now) {
  const auto own = own_addresses_.find(address);
  if (own == own_addresses_.end()) {
    return true;
  }
  if (now < own->second) {
    return false;
  }
  own->second = now + kOwnNameCheckInterval;
  return true;
}

void Racks::refresh() {
  own_ = Welcome::from(options_.site).site();
  neighbours_.clear();
  for (const Candidate& candidate : *options_.candidates) {
    const auto heard = heard_.find(candidate.address);
    if (heard != heard_.end() ? heard->second.rack == own_.rack
                              : candidate.rack == options_.site.rack) {
      neighbours_.push_back(candidate.address);
    }
  }
  recount();
}

void Racks::recount() {
  const size_t width = options_.protection.width();
  std::set<std::string> known;
  size_t unknown = 0;
  all_listed_ = true;
  for (const Candidate& candidate : *options_.candidates) {
    if (known.size() == width) {
      break;
    }
    all_listed_ &= !candidate.rack.empty();
    if (is_own(candidate.address)) {
      continue;
    }
    if (const auto heard = heard_.find(candidate.address); heard != heard_.end()) {
      known.insert(heard->second.rack);
    } else if (candidate.rack.empty()) {
      ++unknown;
    } else {
      known.insert(Name::from(candidate.rack).escaped());
    }
  }
  count_ = std::max({known.size(), std::min(known.size() + unknown, needed()), size_t{1}});
  most_possible_ = known.size() + unknown;
  recount_zones();
}

void Racks::recount_zones() {
  const Protection protection = options_.protection;
  std::map<std::string_view, size_t> hosts_by_zone;
  size_t unheard = 0;
  HostZones outsiders;
  for (const Candidate& candidate : *options_.candidates) {
    if (own_.zone.empty() || outsiders.size() == protection.data) {
      break;
    }
    const auto heard = zones_.find(candidate.address);
    if (heard == zones_.end()) {
      unheard += is_own(candidate.address) ? 0 : 1;
    } else if (const std::string& zone = heard->second;
               zone != own_.zone && (zone.empty() || ++hosts_by_zone[zone] <= protection.spare)) {
      outsiders.insert(*heard);
    }
  }
  remember(outsiders);
  known_outside_ = outsiders.size();
  possible_outside_ = known_outside_ + (zones_.size() < kHostsThatShowAllZones ? unheard : 0);
}

bool Racks::share_a_zone(const Site& one, const Site& other, Protection shape,
                         Outside outside) const {
  const size_t places = outside == Outside::kKnown ? known_outside_ : possible_outside_;
  return !own_.zone.empty() && !one.zone.empty() && one.zone == other.zone &&
         (one.zone != own_.zone || places >= shape.data);
}

size_t Racks::needed() const {
  const Protection protection = options_.protection;
  return (protection.width() + protection.spare - 1) / protection.spare;
}

}  // namespace spillway
