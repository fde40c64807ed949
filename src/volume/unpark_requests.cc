#include "volume/unpark_requests.h"

#include <algorithm>

#include "base/bits.h"
#include "volume/donor_link.h"

namespace spillway {
namespace {

// No slab has this id, so the request only gets the donor's load.
constexpr SlabId kNoSlab{0};
constexpr unsigned kUnparkingsPerDonor = 2;
constexpr Duration kUnparkingRound = 250ms;
// Then the repair begins as well, so that a slow disk costs little of the time allowed for it.
constexpr Duration kUnparkingHeadStart = 3s;

bool is_on_donors_disk(const Member& member) {
  return member.standing == Standing::kParked || member.standing == Standing::kTorn;
}

MemberMask parked_members_of(const Stripe& stripe) {
  return stripe.members_where(is_on_donors_disk);
}

// Members that are torn, or otherwise suspect, count again only after the StripeChecker has read
// all their pages. That may fail, so it is worth their memory only if a repair has no room.
bool is_only_parked(const Stripe& stripe, bool suspects_too) {
  const auto has_other_trouble = [suspects_too](const Member& one) {
    return (one.standing != Standing::kLent && !is_on_donors_disk(one)) ||
           (one.damaged && !suspects_too) || !one.can_ask() || one.reach() >= Reach::kSilent;
  };
  return parked_members_of(stripe) != 0 && !stripe.exposed &&
         stripe.members_where(has_other_trouble) == 0;
}

}  // namespace

void UnparkRequests::step(bool look_around) {
  if (phase_ == Phase::kIdle && !look_around) {
    return;
  }
  if (!unanswered_.empty() && context_.now() < round_began_ + kUnparkingRound) {
    return;
  }
  if (phase_ == Phase::kAskingForRoom) {
    ask_for_slabs();
  } else {
    begin_round();
  }
}

bool UnparkRequests::is_worth_waiting_for(const Stripe& stripe) const {
  return wait_until_ && context_.now() < *wait_until_ &&
         is_only_parked(stripe, /*suspects_too=*/false);
}

// Last first, since a repair goes the other way.
std::vector<Stripe*> UnparkRequests::candidates() const {
  std::vector<Stripe*> stripes;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (is_only_parked(stripe, context_.is_pool_full)) {
      stripes.push_back(&stripe);
    }
  });
  std::ranges::reverse(stripes);
  return stripes;
}

void UnparkRequests::begin_round() {
  phase_ = Phase::kIdle;
  const std::vector<Stripe*> stripes = candidates();
  const bool has_changed = std::exchange(last_candidates_, stripes.size()) != stripes.size();
  if (stripes.empty()) {
    wait_until_.reset();
    return;
  }
  if (!has_changed && context_.now() < round_began_ + kUnparkingRound) {
    return;
  }
  phase_ = Phase::kAskingForRoom;
  round_began_ = context_.now();
  room_.clear();
  for (const Stripe* stripe : stripes) {
    for (const unsigned i : SetBits(parked_members_of(*stripe))) {
      if (DonorLink& link = *stripe->member(i).link(); !unanswered_.contains(link.address())) {
        ask(link, kNoSlab);
      }
    }
  }
}

// Memory that made no stripe whole would be better spent on a repair, so it asks for all of a
// stripe's parked members or for none.
void UnparkRequests::ask_for_slabs() {
  phase_ = Phase::kAskingForSlabs;
  const std::set<SlabId> unreadable = std::exchange(unreadable_, {});
  std::map<Address, unsigned> asked;
  const auto must_wait = [&](const Member& one) {
    return is_on_donors_disk(one) && (asked[one.link()->address()] == kUnparkingsPerDonor ||
                                      room_[one.link()->address()] < one.size());
  };
  for (const Stripe* stripe : candidates()) {
    if (stripe->members_where(must_wait) != 0) {
      continue;
    }
    for (const unsigned i : SetBits(parked_members_of(*stripe))) {
      const Member& member = stripe->member(i);
      if (!unreadable.contains(member.slab())) {
        ++asked[member.link()->address()];
        room_[member.link()->address()] -= member.size();
      }
      ask(*member.link(), member.slab());
    }
  }
}

void UnparkRequests::ask(DonorLink& link, SlabId slab) {
  const auto entry = unanswered_.insert(link.address());
  const auto done = [this, entry, slab](Outcome outcome, const Load& load) {
    room_[*entry] = load.room;
    unanswered_.erase(entry);
    if (outcome == Outcome::kDiskError) {
      unreadable_.insert(slab);
    } else if (outcome == Outcome::kOk && !wait_until_) {
      wait_until_ = context_.now() + kUnparkingHeadStart;
      context_.note_change();
    }
    context_.wake();
  };
  link.ask_load({.kind = Kind::kUnpark, .slab = slab}, {}, done);
}

}  // namespace spillway
