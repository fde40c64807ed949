#include "volume/action.h"

#include <algorithm>

namespace spillway {
namespace {

using Reason = Action::Reason;

// The member that is worst off, or else the last that is crowded, if donors could replace it.
std::optional<unsigned> seat_to_refill(const StripeFacts& stripe) {
  const auto rank = [](const Holder& one) { return std::pair(one.health, one.is_crowded); };
  unsigned worst = 0;
  for (unsigned i = 1; i < stripe.holders.size(); ++i) {
    worst = rank(stripe.holders[i]) >= rank(stripe.holders[worst]) ? i : worst;
  }
  const bool would_help = rank(stripe.holders[worst]) != rank(Holder());
  const bool is_possible = !stripe.shape.is_coded() && stripe.tier >= Tier::kSaved &&
                           std::ranges::any_of(stripe.holders, can_be_copied);
  return would_help && is_possible ? std::optional(worst) : std::nullopt;
}

// For a stripe that lacks no copy.
std::optional<Action> improvement_for(const StripeFacts& stripe, const VolumeFacts& volume) {
  const auto may_get = [&](Tier tier) { return volume.may_get[static_cast<size_t>(tier)]; };
  // A copy beside local disk goes too, since it may fill a donor that the code needs.
  if (volume.has_copies_in_place_of_code && volume.may_regain_room && !stripe.shape.is_coded() &&
      stripe.tier != Tier::kLocal) {
    return Action{Reason::kUpgradeForRoom, Tier::kMemory, seat_to_refill(stripe), true};
  }
  const Tier better = stripe.tier == Tier::kLocal ? Tier::kSavedLocally : Tier::kSaved;
  if (stripe.tier < Tier::kSaved && may_get(better)) {
    return Action{Reason::kOffLocalDisk, better};
  }
  const bool may_rise = stripe.tier == Tier::kSaved;
  if (may_rise && volume.is_at_borrow_limit && may_get(Tier::kMemory)) {
    return Action{Reason::kUpgradeForRoom, Tier::kMemory, seat_to_refill(stripe)};
  }
  if (stripe.has_sealed_holes && volume.is_starved && volume.may_regain_room) {
    return Action{.reason = Reason::kCompaction, .floor = Tier::kSaved, .regains_room = true};
  }
  // Holes that take writes would do as well as a new stripe.
  const bool is_worth_a_lease = stripe.shape.is_coded() || stripe.has_sealed_holes;
  if (stripe.is_sparse && (stripe.fits_elsewhere || (is_worth_a_lease && may_get(stripe.tier)))) {
    return Action{Reason::kCompaction, stripe.tier};
  }
  if (stripe.should_leave_donor && may_get(stripe.tier)) {
    return Action{Reason::kSlowDonor, stripe.tier};
  }
  return may_rise ? std::optional(Action{Reason::kUpgrade, Tier::kMemory, seat_to_refill(stripe)})
                  : std::nullopt;
}

}  // namespace

std::optional<Action> action_for(const StripeFacts& stripe, const VolumeFacts& volume) {
  const auto are_enough = [&](auto test) {
    return std::cmp_greater_equal(std::ranges::count_if(stripe.holders, test), stripe.shape.data);
  };
  const auto is_left = [](const Holder& one) { return one.health != Health::kGone; };
  if (!are_enough([&](const Holder& one) { return is_left(one) && one.can_ask; })) {
    // With too many gone to decode, the pages that lie on the survivors can still be saved.
    return !are_enough(is_left) && stripe.has_salvage
               ? std::optional(Action{Reason::kRepair, kAnyTier})
               : std::nullopt;
  }
  if (std::ranges::count(stripe.holders, Health::kRecalled, &Holder::health) != 0) {
    return Action{Reason::kRescue, kAnyTier};
  }
  const Health worst = std::ranges::max(stripe.holders, {}, &Holder::health).health;
  if (worst == Health::kRestarting) {
    return std::nullopt;
  }
  if (worst > Health::kLeaving || stripe.is_exposed) {
    return Action{Reason::kRepair, kAnyTier, seat_to_refill(stripe)};
  }
  if (worst == Health::kLeaving) {
    // A drain has no deadline, so a donor that is only late or restarting must not send it to local
    // disk. Even then it waits for a spare, unless the pages could not outlive those who leave.
    const bool can_wait =
        are_enough([](const Holder& one) { return one.health == Health::kSound; });
    const Tier last_resort = can_wait ? Tier::kSavedLocally : Tier::kLocal;
    const Tier floor = std::min(stripe.tier, volume.donors_stay_short ? last_resort : Tier::kSaved);
    if (stripe.shape.is_coded() && volume.may_regain_room) {
      return Action{.reason = Reason::kLeaving, .floor = stripe.tier, .regains_room = true};
    }
    return Action{Reason::kLeaving, floor, seat_to_refill(stripe)};
  }
  // The rest can wait, and would compete for the disk.
  return volume.is_disks_turn ? std::nullopt : improvement_for(stripe, volume);
}

}  // namespace spillway
