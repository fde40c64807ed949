#include "volume/slow_copies.h"

#include "base/bits.h"
#include "volume/donor_link.h"

namespace spillway {
namespace {

constexpr Duration kTolerableDiskWait = 10ms;
// For each read that has to be made in place of the slow one.
constexpr int64_t kTimesQuicker = 4;
// Decoding costs several reads, so one or two hiccups are no reason for it.
constexpr unsigned kPenaltyWorthDecoding = 3;

bool has_quicker_donors(const Stripe& stripe, const Member& member, MemberMask among) {
  const unsigned penalty = member.link() != nullptr ? member.link()->speed().read_penalty() : 0;
  const auto is_quicker = [penalty](const Member& other) {
    DonorLink* const link = other.link();
    return link != nullptr && !other.damaged && other.standing < Standing::kParked &&
           link->reach() == Reach::kGood && !link->is_distrusted() &&
           link->speed().read_penalty() < penalty;
  };
  return penalty >= (stripe.shape().is_coded() ? kPenaltyWorthDecoding : 1) &&
         stripe.is_enough(among & stripe.members_where(is_quicker));
}

}  // namespace

Duration expected_disk_wait(const Member& member) {
  const bool is_on_donors_disk = member.standing >= Standing::kParked && member.link() != nullptr;
  return is_on_donors_disk ? member.link()->disk_wait() : Duration{};
}

MemberMask slow_copies(const Stripe& stripe, MemberMask among) {
  MemberMask slow = 0;
  for (const unsigned i : SetBits(among)) {
    const Duration wait = expected_disk_wait(stripe.member(i));
    const auto is_much_quicker = [&](const Member& other) {
      return !other.damaged && other.reach() < Reach::kStalled &&
             expected_disk_wait(other) * kTimesQuicker * stripe.shape().data < wait;
    };
    if (has_quicker_donors(stripe, stripe.member(i), among) ||
        (wait >= kTolerableDiskWait &&
         stripe.is_enough(among & stripe.members_where(is_much_quicker)))) {
      slow |= bit(i);
    }
  }
  return slow;
}

}  // namespace spillway
