#include "volume/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "volume/page_ins.h"

namespace spillway {
namespace {

// Most pages are gone again before it would pay to check them.
constexpr Duration kFirstSampleAfter = 1min;
constexpr size_t kRowsPerSample = 16;
// The gap between samples shrinks, within these bounds, so that a pass takes no longer.
constexpr Duration kLongestPass = 24h;
constexpr Duration kLongestSampleGap = 500ms;
constexpr Duration kShortestSampleGap = 2ms;
// However many volumes share a slow link or disk, they leave most of it to other work.
constexpr int kRestMultiple = 50;  // Of the time that the last sample took.
constexpr Duration kShortestPass = 10min;
constexpr uint64_t kDisputesRateDivisor = 16;  // Of `repair_rate`.

}  // namespace

void Scrubber::step() {
  const Instant now = context_.now();
  if (sample_) {
    if (sample_->is_awaited()) {
      return;
    }
    next_sample_at_ = std::max(next_sample_at_, now + kRestMultiple * sample_->age());
    for (const RowSample::Flaw& flaw : sample_->find_flaws(sealer_, code_)) {
      act_on(flaw);
    }
    sample_.reset();
  }
  if (layout_.empty()) {
    next_sample_at_ = Instant::max();
    return;
  }
  if (next_sample_at_ == Instant::max()) {
    next_sample_at_ = now + kFirstSampleAfter;
  }
  if (std::exchange(context_.disk_is_suspect, false) && sample_local_disk()) {
    return;
  }
  if (now < next_dispute_at_) {
    context_.wake_by(next_dispute_at_);
  } else if (sample_disputed_rows()) {
    return;
  }
  if (now >= next_sample_at_) {
    const auto samples = static_cast<int64_t>(layout_.pages().size() / kRowsPerSample + 1);
    next_sample_at_ =
        now + std::clamp(kLongestPass / samples, kShortestSampleGap, kLongestSampleGap);
    if (Stripe* const stripe = find_stripe(now)) {
      sample_.emplace(context_, layout_, *stripe, cursor_, kRowsPerSample);
    }
  }
  context_.wake_by(next_sample_at_);
}

// A sample that fails makes the disk suspect again, so this goes on until one can be read.
bool Scrubber::sample_local_disk() {
  const auto is_counted_on = [](const Member& member) {
    return member.link() == nullptr && member.can_ask() && !member.damaged;
  };
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (!sample_ && stripe.live_pages() > 0 && stripe.members_where(is_counted_on) != 0) {
      uint32_t cursor = 0;
      sample_.emplace(context_, layout_, stripe, cursor, /*most_rows=*/1);
    }
  });
  return sample_.has_value();
}

// Only stripes of copies are disputed, so a cursor is a row.
bool Scrubber::sample_disputed_rows() {
  while (true) {
    Stripe* const stripe = disputed_stripe_ ? layout_.find(*disputed_stripe_) : nullptr;
    for (uint32_t& row = disputed_cursor_; stripe != nullptr && row < stripe->rows(); ++row) {
      if (stripe->record().is_live(row) &&
          disputed_.touch(layout_.extent_of(row), context_.options.slab_size)) {
        sample_.emplace(context_, layout_, *stripe, row, kRowsPerSample);
        const VolumeOptions& options = context_.options;
        const uint64_t bytes = kRowsPerSample * options.page_size * stripe->shape().width();
        next_dispute_at_ = context_.now() + Duration(1s) * bytes * kDisputesRateDivisor /
                                                std::max<uint64_t>(options.repair_rate, 1);
        return true;
      }
    }
    disputed_stripe_.reset();
    if (!context_.has_disputed_stripes) {
      return false;
    }
    layout_.for_each_stripe([this](Stripe& next) {
      if (!disputed_stripe_ && next.disputed.any()) {
        disputed_stripe_ = next.key;
        disputed_ = std::exchange(next.disputed, {});
        disputed_cursor_ = 0;
      }
    });
    context_.has_disputed_stripes = disputed_stripe_.has_value();
  }
}

// The one at the cursor if it has pages left, or else the next, going round.
Stripe* Scrubber::find_stripe(Instant now) {
  Stripe* first = nullptr;
  Stripe* next = nullptr;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (next != nullptr || stripe.live_pages() == 0 || !stripe.is_sound()) {
      return;
    }
    first = first != nullptr ? first : &stripe;
    uint32_t cursor = cursor_;
    if (stripe.index() > stripe_index_ ||
        (stripe.index() == stripe_index_ && stripe.next_live(cursor))) {
      next = &stripe;
    }
  });
  if (next == nullptr && now < next_pass_at_) {
    return nullptr;
  }
  if (next == nullptr || next_pass_at_ == Instant{}) {
    next_pass_at_ = now + kShortestPass;
  }
  Stripe* const found = next != nullptr ? next : first;
  if (found != nullptr && (next == nullptr || next->index() != stripe_index_)) {
    stripe_index_ = found->index();
    cursor_ = 0;
  }
  return found;
}

void Scrubber::act_on(const RowSample::Flaw& flaw) {
  using enum RowSample::Flaw::Kind;
  if (flaw.kind == kReadFailed) {
    blame(context_, flaw.member, flaw.page);
  } else if (flaw.kind == kBrokenSeal && !flaw.member.damaged) {
    ++context_.totals.pages_damaged;
    blame(context_, flaw.member, flaw.page);
  } else if (flaw.kind == kWrongParity && !flaw.stripe.is_degraded()) {
    // Only live pages have seals, so it is not known whose fault this is. The stripe is moved.
    spdlog::warn("{}: some pages do not match their parity; moving them. A donor is faulty",
                 context_.options.name);
    ++context_.totals.pages_damaged;
    flaw.member.damaged = true;
    context_.note_change();
  }
}

}  // namespace spillway
