#pragma once

// The policy of repair: what is to be done about one stripe. It looks at nothing but its arguments.

#include <array>
#include <optional>
#include <span>

#include "volume/stripe_record.h"
#include "volume/tier.h"

namespace spillway {

// What has become of one member of a stripe. Of several that apply, the last counts.
enum class Health : uint8_t {
  kSound,
  kLeaving,     // Its holder drains.
  kRestarting,  // Perhaps: its donor has only just begun to refuse connections.
  kParked,      // Or about to be.
  kDamaged,
  kSilent,
  kRecalled,  // Its donor wants the memory, and may be unable to park it.
  kGone,
};

struct Holder {
  Health health = Health::kSound;
  bool can_ask = true;
  bool is_crowded = false;  // See is_crowded() in tier.h.
};

struct StripeFacts {
  Protection shape;
  Tier tier = Tier::kMemory;
  std::span<const Holder> holders;
  bool is_exposed = false;   // It depends on one rack or zone, though there are enough.
  bool has_salvage = false;  // Of a code that cannot be decoded: pages lie on members that answer.
  bool is_sparse = false;    // Its holes are worth moving its pages for.
  bool has_sealed_holes = false;    // It has free rows that can never be written.
  bool fits_elsewhere = false;      // Other stripes of its tier have room for its pages.
  bool should_leave_donor = false;  // One stays slow, and quicker ones may have room.
};

struct VolumeFacts {
  std::array<bool, kTiers> may_get{};  // Whether room of each tier, or better, may be had.
  bool donors_stay_short = false;      // Several searches in a row have found too few donors.
  bool is_starved = false;             // Page-outs wait, and no stripe can be had for them.
  bool may_regain_room = false;        // Whether a stripe may be had from the donors' reserves.
  bool has_copies_in_place_of_code = false;  // On donors alone.
  bool is_at_borrow_limit = false;
  bool is_disks_turn = false;  // See Hurry.
};

struct Action {
  // From least to most urgent.
  enum class Reason : uint8_t {
    kUpgrade,
    kSlowDonor,
    kCompaction,
    kOffLocalDisk,
    kUpgradeForRoom,  // It frees slabs, or must pass the borrow limit.
    kLeaving,
    kRepair,
    kRescue,
  };

  Reason reason;
  Tier floor;  // For where the pages go, if they are moved.
  // The member whose place a new slab should take, copied from donor to donor. Without one, or if
  // no donor can do that, the pages are moved to other stripes.
  std::optional<unsigned> seat;
  // Moving the pages gives back the room that it takes, so it may use the donors' reserves.
  bool regains_room = false;

  bool operator==(const Action&) const = default;
};

// None if the stripe is as it should be, or nothing can be done now.
std::optional<Action> action_for(const StripeFacts& stripe, const VolumeFacts& volume);

// Whether another donor could copy this member's slab, or vouch for a copy.
constexpr bool can_be_copied(const Holder& holder) {
  return holder.can_ask && holder.health <= Health::kLeaving;
}

}  // namespace spillway
