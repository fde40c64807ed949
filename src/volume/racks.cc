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

}  // namespace

bool Racks::note(const Address& address, const Site& site) {
  bool is_news = false;
  if (site.host == own_.host) {
    is_news = own_addresses_.try_emplace(address).second;
  } else {
    const auto [entry, is_new] = heard_.try_emplace(address, site);
    is_news = is_new || std::exchange(entry->second, site) != site;
    is_news |= own_addresses_.erase(address) != 0;
  }
  const std::pair before(count_, known_outside_);
  if (is_news && is_own_rack(site) != (std::ranges::count(neighbours_, address) > 0)) {
    refresh();
  } else if (is_news) {
    recount();
  }
  return std::pair(count_, known_outside_) != before;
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
  recount_zones();
}

void Racks::recount_zones() {
  const Protection protection = options_.protection;
  std::map<std::string_view, size_t> hosts_by_zone;
  size_t unheard = 0;
  known_outside_ = 0;
  for (const Candidate& candidate : *options_.candidates) {
    if (own_.zone.empty() || known_outside_ == protection.data) {
      break;
    }
    const auto heard = heard_.find(candidate.address);
    if (heard == heard_.end()) {
      unheard += is_own(candidate.address) ? 0 : 1;
    } else if (const std::string& zone = heard->second.zone; zone != own_.zone) {
      known_outside_ += zone.empty() || ++hosts_by_zone[zone] <= protection.spare ? 1 : 0;
    }
  }
  possible_outside_ = known_outside_ + (heard_.size() < kHostsThatShowAllZones ? unheard : 0);
}

bool Racks::share_a_zone(const Site& one, const Site& other, Protection shape,
                         Outside outside) const {
  const size_t places = outside == Outside::kKnown ? known_outside_ : possible_outside_;
  return !own_.zone.empty() && !one.zone.empty() && one.zone == other.zone &&
         (one.zone != own_.zone || (outside != Outside::kNone && places >= shape.data));
}

size_t Racks::needed() const {
  const Protection protection = options_.protection;
  return (protection.width() + protection.spare - 1) / protection.spare;
}

}  // namespace spillway
