#pragma once

#include <span>

#include "volume/racks.h"

namespace spillway {

// How well a stripe is placed, from worst to best. It is worked out from the holders, and never
// stored. A volume takes the best that it can get, and its pages move up when there is room.
enum class Tier : uint8_t {
  kLocal,         // Local disk alone.
  kSavedLocally,  // The saved tier, with local disk as one holder and a donor as the other.
  kSaved,         // Donors alone, but as copies in place of a code, or sharing racks needlessly.
  kMemory,        // The protection that was asked for, as far apart as the cluster allows.
};
constexpr Tier kAnyTier = Tier::kLocal;
constexpr size_t kTiers = static_cast<size_t>(Tier::kMemory) + 1;

// Where each member of a stripe is. Null stands for local disk.
using Sites = std::vector<const Site*>;

Tier tier_of(Protection shape, const Sites& holders, const Racks& racks);

// The saved tier's shape on donors alone. It survives as many donors as `asked` does.
constexpr Protection saved_copies(Protection asked) {
  return {.data = 1, .spare = asked.spare};
}

// How many of the holders are in the rack of `site`, and how many in its zone where that counts.
struct Company {
  unsigned in_rack = 0;
  unsigned in_zone = 0;
};
Company company_of(const Site& site, const Sites& holders, Protection shape, const Racks& racks,
                   Racks::Outside outside);

// Whether the `member` is in a rack or a zone with more holders than the memory tier allows.
bool is_crowded(unsigned member, Protection shape, const Sites& holders, const Racks& racks);

}  // namespace spillway
