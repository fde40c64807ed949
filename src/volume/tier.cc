#include "volume/tier.h"

#include <algorithm>

namespace spillway {

Company company_of(const Site& site, const Sites& holders, Protection shape, const Racks& racks,
                   Racks::Outside outside) {
  Company company;
  for (const Site* holder : holders) {
    if (holder != nullptr) {
      company.in_rack += holder->rack == site.rack ? 1 : 0;
      company.in_zone += racks.share_a_zone(site, *holder, shape, outside) ? 1 : 0;
    }
  }
  return company;
}

bool is_crowded(unsigned member, Protection shape, const Sites& holders, const Racks& racks) {
  const auto [in_rack, in_zone] =
      company_of(*holders[member], holders, shape, racks, Racks::Outside::kPossible);
  return in_rack > racks.least_per_rack(shape) || in_zone > shape.spare;
}

Tier tier_of(Protection shape, const Sites& holders, const Racks& racks) {
  if (std::ranges::count(holders, nullptr) != 0) {
    return holders.size() == 1 ? Tier::kLocal : Tier::kSavedLocally;
  }
  for (unsigned i = 0; i < holders.size(); ++i) {
    if (is_crowded(i, shape, holders, racks)) {
      return Tier::kSaved;
    }
  }
  return shape == racks.protection() ? Tier::kMemory : Tier::kSaved;
}

}  // namespace spillway
