#include "volume/member_replacer.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kRestAfterFailedReplacement = 10s;

}  // namespace

void MemberReplacer::begin(Stripe& stripe, Newcomers newcomers) {
  CHECK(!is_busy());
  layout_.set_frozen(&stripe);
  newcomers_ = std::move(newcomers);
  cursor_ = 0;
  context_.wake();
}

void MemberReplacer::step() {
  Stripe* const stripe = layout_.frozen();
  if (!is_busy() || (stripe != nullptr && are_newcomers_sound() && advance(*stripe))) {
    return;
  }
  if (stripe != nullptr && !newcomers_.empty()) {
    stripe->check_after = context_.now() + kRestAfterFailedReplacement;
  }
  sample_.reset();
  newcomers_.clear();
  layout_.set_frozen(nullptr);
  context_.note_change();
}

bool MemberReplacer::advance(Stripe& stripe) {
  if (stripe.is_being_written() || (sample_ && sample_->is_awaited())) {
    return true;
  }
  if (sample_ && !std::exchange(is_writing_, true)) {
    context_.wake();
    return sample_->copy_to(newcomers_, stripe, sealer_, code_);
  }
  if (sample_ && !sample_->has_every_copy()) {
    return false;
  }
  if (uint32_t cursor = cursor_; stripe.next_live(cursor)) {
    if (context_.now() < next_sample_at_) {
      context_.wake_by(next_sample_at_);
      return true;
    }
    const uint64_t bytes = kMaxBatchPages * stripe.shape().data * context_.options.page_size;
    next_sample_at_ =
        context_.now() + Duration(1s) * bytes / std::max<uint64_t>(context_.options.repair_rate, 1);
    MemberMask leaving = 0;
    for (const auto& [i, newcomer] : newcomers_) {
      leaving |= bit(i);
    }
    sample_.emplace(context_, layout_, stripe, cursor_, kMaxBatchPages, leaving);
    is_writing_ = false;
    context_.wake();
    return true;
  }
  if (layout_.replace_members(stripe, newcomers_)) {
    newcomers_.clear();
  }
  return false;
}

bool MemberReplacer::are_newcomers_sound() const {
  return std::ranges::all_of(newcomers_, [](const auto& entry) {
    const Member& member = *entry.second;
    return member.standing == Standing::kLent && !member.is_impaired() && member.can_ask();
  });
}

}  // namespace spillway
