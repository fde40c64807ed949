#include "membership/serf_roll.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace spillway {

using Json = nlohmann::json;

namespace {

// In JSON, where one byte can take six.
size_t encoded_size(const std::string& text) {
  return Json(text).dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace).size() -
         2;
}

}  // namespace

SerfRoll SerfRoll::from_text(std::string_view text, Instant now) {
  try {
    const Json json = Json::parse(text);
    SerfRoll roll;
    roll.own_rack_ = json.at("own_rack");
    roll.boot_ = json.value("boot", "");
    for (const auto& [name, donor] : json.at("donors").items()) {
      if (const auto address = Address::parse(donor.at("address").get<std::string>())) {
        roll.note(name, {{*address, donor.at("rack")}, now});
      }
    }
    roll.trim();
    return roll;
  } catch (const Json::exception&) {
    return {};
  }
}

std::string SerfRoll::to_text() const {
  Json json = {{"own_rack", own_rack_}, {"boot", boot_}, {"donors", Json::object()}};
  for (const auto& [name, entry] : donors_) {
    json["donors"][name] = {{"address", entry.candidate.address.to_string()},
                            {"rack", entry.candidate.rack}};
  }
  return json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

void SerfRoll::update(const SerfMember& self, const std::vector<SerfMember>& members, Instant now) {
  own_rack_ = self.tag(kRackTag).substr(0, kLongestName);
  for (const SerfMember& member : members) {
    if (member.has_left) {
      donors_.erase(member.name);
    } else if (const auto address = Address::parse(member.tag(kDonorAddressTag))) {
      note(member.name, {{*address, member.tag(kDonorRackTag)}, now});
    }
  }
  // A Serf agent that knows only itself has not joined yet, and its ignorance proves nothing.
  if (members.size() == 1) {
    for (auto& [name, entry] : donors_) {
      entry.last_named = now;
    }
  }
  std::erase_if(donors_,
                [now](const auto& donor) { return now - donor.second.last_named > kMemory; });
  trim();
}

void SerfRoll::note(const std::string& name, Entry entry) {
  if (encoded_size(name) <= kLongestName && encoded_size(entry.candidate.rack) <= kLongestName) {
    donors_[name] = std::move(entry);
  }
}

void SerfRoll::trim() {
  std::multimap<Instant, decltype(donors_)::iterator> by_age;
  for (auto donor = donors_.begin(); donors_.size() > kMostDonors && donor != donors_.end();
       ++donor) {
    by_age.emplace(donor->second.last_named, donor);
  }
  for (auto oldest = by_age.begin(); donors_.size() > kMostDonors; ++oldest) {
    donors_.erase(oldest->second);
  }
}

std::vector<Candidate> SerfRoll::candidates() const {
  std::map<Address, const Entry*> latest;  // A renamed host is on the roll twice for a while.
  for (const auto& [name, entry] : donors_) {
    const Entry*& best = latest[entry.candidate.address];
    if (best == nullptr || best->last_named < entry.last_named) {
      best = &entry;
    }
  }
  std::vector<Candidate> list;
  size_t rack_bytes = 0;
  for (const auto& [address, entry] : latest) {
    rack_bytes += encoded_size(entry->candidate.rack);
    list.push_back({address, rack_bytes <= kMostRackBytes ? entry->candidate.rack : ""});
  }
  return list;
}

}  // namespace spillway
