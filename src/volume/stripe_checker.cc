#include "volume/stripe_checker.h"

#include "volume/donor_link.h"

namespace spillway {
namespace {

// By then the pages that were wrong may have been discarded or rewritten.
constexpr Duration kRestAfterFailedCheck = 10s;

bool is_only_suspect(const Stripe& stripe) {
  const auto has_other_trouble = [](const Member& one) {
    return one.standing != Standing::kLent || !one.can_ask() ||
           (one.damaged && one.link() != nullptr && one.link()->is_distrusted());
  };
  return stripe.members_where(std::mem_fn(&Member::damaged)) != 0 &&
         stripe.members_where(has_other_trouble) == 0 && !stripe.is_being_written();
}

}  // namespace

void StripeChecker::step(bool may_begin) {
  if (!check_ && may_begin) {
    begin();
  }
  if (!check_ || (sample_ && sample_->is_awaited())) {
    return;
  }
  Stripe* const stripe = unchanged_stripe(*check_);
  if (stripe == nullptr) {
    return end();
  }
  if (sample_ && !take_sample(*stripe)) {
    stripe->check_after = context_.now() + kRestAfterFailedCheck;
    return end();
  }
  if (uint32_t cursor = check_->cursor; stripe->next_live(cursor)) {
    sample_.emplace(context_, layout_, *stripe, check_->cursor, kMaxBatchPages);
    return;
  }
  for (unsigned i = 0; i < stripe->shape().width(); ++i) {
    Member& member = stripe->member(i);
    if ((check_->wrong & bit(i)) != 0) {
      member.link()->release(member);
    } else if (member.damaged) {
      if (member.link() != nullptr) {
        member.link()->mark_checked(member.slab());
      } else {
        stripe->check_after =
            context_.now() + kRestAfterFailedCheck;  // It may still refuse writes.
      }
      member.damaged = member.may_be_stale = false;
    }
  }
  end();
}

bool StripeChecker::take_sample(const Stripe& stripe) {
  for (const RowSample::Flaw& flaw : sample_->find_flaws(sealer_, code_)) {
    check_->wrong |= stripe.members_where([&](const Member& one) { return &one == &flaw.member; });
  }
  const MemberMask torn = stripe.members_where(std::mem_fn(&Member::may_be_stale));
  const bool can_be_refilled = !stripe.shape().is_coded() && stripe.tier >= Tier::kSaved &&
                               (check_->wrong & ~torn) == 0 &&
                               stripe.is_enough(stripe.members_left() & ~check_->wrong);
  return sample_->has_every_copy() && (check_->wrong == 0 || can_be_refilled);
}

void StripeChecker::begin() {
  const Instant now = context_.now();
  layout_.for_each_stripe([&](const Stripe& stripe) {
    if (!check_ && !stripe.is_frozen && now >= stripe.check_after && is_only_suspect(stripe)) {
      check_ = Check{stripe.key, stripe.times_frozen, now};
    }
  });
}

Stripe* StripeChecker::unchanged_stripe(const Check& check) const {
  Stripe* const stripe = layout_.find(check.stripe);
  const auto has_changed = [&](const Member& one) { return one.standing_since > check.began; };
  const bool is_same = stripe != nullptr && stripe->times_frozen == check.times_frozen &&
                       is_only_suspect(*stripe) && stripe->members_where(has_changed) == 0;
  return is_same ? stripe : nullptr;
}

void StripeChecker::end() {
  sample_.reset();
  check_.reset();
  context_.note_change();
}

}  // namespace spillway
