#include "volume/racks.h"

#include <algorithm>
#include <utility>

#include "protocol/messages.h"

namespace spillway {

bool Racks::note(const Address& address, const Site& site) {
  bool is_news = false;
  if (site.host == own_.host) {
    is_news = own_addresses_.insert(address).second;
  } else {
    const auto [entry, is_new] = heard_.try_emplace(address, site.rack);
    is_news = is_new || std::exchange(entry->second, site.rack) != site.rack;
  }
  const size_t before = count_;
  if (is_news && is_own_rack(site) != (std::ranges::count(neighbours_, address) > 0)) {
    refresh();
  } else if (is_news) {
    recount();
  }
  return count_ != before;
}

void Racks::refresh() {
  own_ = Welcome::from(options_.site).site();
  neighbours_.clear();
  for (const Candidate& candidate : *options_.candidates) {
    const auto heard = heard_.find(candidate.address);
    if (heard != heard_.end() ? heard->second == own_.rack : candidate.rack == options_.site.rack) {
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
      known.insert(heard->second);
    } else if (candidate.rack.empty()) {
      ++unknown;
    } else {
      known.insert(Name::from(candidate.rack).escaped());
    }
  }
  count_ = std::max({known.size(), std::min(known.size() + unknown, needed()), size_t{1}});
}

size_t Racks::needed() const {
  const Protection protection = options_.protection;
  return (protection.width() + protection.spare - 1) / protection.spare;
}

}  // namespace spillway
