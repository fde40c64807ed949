#include "volume/stripe_checker.h"

#include "volume/donor_link.h"

namespace spillway {
namespace {

// By then the pages that were wrong may have been discarded or rewritten.
constexpr Duration kRestAfterFailedCheck = 10s;

bool is_only_suspect(const Stripe& stripe) {
  const auto has_other_trouble = [](const Member& one) {
    return one.standing != Standing::kLent || !one.can_ask() ||
           (one.damaged && (one.link() == nullptr || one.link()->is_distrusted()));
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
  if (sample_ && !act_on_sample(*stripe)) {
    stripe->check_after = context_.now() + kRestAfterFailedCheck;
    return end();
  }
  if (check_->stage == Stage::kMending) {
    return context_.wake();
  }
  if (uint32_t cursor = check_->cursor; stripe->next_live(cursor)) {
    check_->cursor_before_sample = check_->cursor;
    sample_.emplace(context_, layout_, *stripe, check_->cursor, kMaxBatchPages);
    return;
  }
  for (unsigned i = 0; i < stripe->shape().width(); ++i) {
    stripe->member(i).damaged = stripe->member(i).may_be_stale = false;
  }
  end();
}

bool StripeChecker::act_on_sample(Stripe& stripe) {
  if (!sample_->has_every_copy()) {
    return false;
  }
  if (check_->stage == Stage::kMending) {
    check_->stage = Stage::kReadingAgain;
    check_->cursor = check_->cursor_before_sample;
    return true;
  }
  if (sample_->find_flaws(sealer_, code_).empty()) {
    check_->stage = Stage::kReading;
    return true;
  }
  return std::exchange(check_->stage, Stage::kMending) == Stage::kReading &&
         sample_->mend(stripe, sealer_, code_);
}

void StripeChecker::begin() {
  const Instant now = context_.now();
  layout_.for_each_stripe([&](const Stripe& stripe) {
    if (!check_ && &stripe != layout_.frozen() && now >= stripe.check_after &&
        is_only_suspect(stripe)) {
      check_ = Check{stripe.index(), stripe.member(0).slab(), now};
    }
  });
}

Stripe* StripeChecker::unchanged_stripe(const Check& check) const {
  Stripe* const stripe = layout_.stripe_at(check.stripe_index);
  const auto has_changed = [&](const Member& one) { return one.standing_since > check.began; };
  const bool is_same = stripe != nullptr && stripe != layout_.frozen() &&
                       stripe->member(0).slab() == check.first_slab && is_only_suspect(*stripe) &&
                       stripe->members_where(has_changed) == 0;
  return is_same ? stripe : nullptr;
}

void StripeChecker::end() {
  sample_.reset();
  check_.reset();
  context_.note_change();
}

}  // namespace spillway
