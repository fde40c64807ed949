#include "volume/recalls.h"

#include "base/bits.h"
#include "volume/donor_link.h"

namespace spillway {
namespace {

constexpr Duration kLookAgain = 1ms;
constexpr Duration kLookAgainAtKept = 20ms;
// Half of what a donor waits for an answer.
constexpr Duration kConfirmationTime = 50ms;
// An older confirmation may date from before a pause of this process.
constexpr Duration kFreshness = 250ms;

}  // namespace

void Recalls::step(bool members_changed) {
  if (!members_changed && next_look_ == Instant::max()) {
    return;
  }
  const Instant now = context_.now();
  if (members_changed || now >= next_look_) {
    next_look_ = Instant::max();
    layout_.for_each_stripe([&](Stripe& stripe) {
      const auto is_recalled = [](Member& member) {
        return member.standing == Standing::kRecalled;
      };
      for (const unsigned i : SetBits(stripe.members_where(is_recalled))) {
        answer(stripe, stripe.member(i), now);
      }
    });
  }
  context_.wake_by(next_look_);
}

void Recalls::answer(Stripe& stripe, Member& recalled, Instant now) {
  DonorLink& link = *recalled.link();
  if (!link.is_up()) {
    return;
  }
  if (stripe.live_pages() == 0) {
    link.release(recalled);
    context_.note_change();
    return;
  }
  const auto is_staying = [](const Member& member) {
    return member.link() != nullptr && member.standing != Standing::kRecalled &&
           !member.is_gone() && !member.damaged && member.reach() < Reach::kSilent;
  };
  const bool others_stay = stripe.is_enough(stripe.members_where(is_staying));
  if (others_stay && recalled.answer == RecallAnswer::kSpare) {
    return;
  }
  const Instant since = std::max(recalled.standing_since, now - kFreshness);
  const MemberMask confirmed = stripe.members_where(
      [&](const Member& member) { return is_staying(member) && member.link()->confirm(since); });
  if (context_.options.releases_spares) {
    const auto has_one_to_spare = [&](MemberMask members) {
      return members != 0 && stripe.is_enough(members & (members - 1));
    };
    if (has_one_to_spare(confirmed)) {
      link.release(recalled);
      return context_.note_change();
    }
    if (has_one_to_spare(stripe.members_where(is_staying)) &&
        now < recalled.standing_since + kConfirmationTime) {
      next_look_ = std::min(next_look_, now + kLookAgain);
      return;
    }
  }
  if (stripe.is_enough(confirmed)) {
    return tell(recalled, RecallAnswer::kSpare);
  }
  const bool may_yet = others_stay && now < recalled.standing_since + kConfirmationTime;
  if (!may_yet) {
    tell(recalled, RecallAnswer::kLastCopy);
  }
  next_look_ = std::min(next_look_, now + (may_yet ? kLookAgain : kLookAgainAtKept));
}

void Recalls::tell(Member& recalled, RecallAnswer answer) {
  if (std::exchange(recalled.answer, answer) != answer) {
    const uint16_t flags = answer == RecallAnswer::kSpare ? kFlagSpare : 0;
    recalled.link()->request({.kind = Kind::kKeep, .flags = flags, .slab = recalled.slab()}, {}, {},
                             0, [](Outcome, Bytes) {});
    context_.note_change();
  }
}

}  // namespace spillway
