#include "volume/refills.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

constexpr size_t kThoroughHeirProbes = 96;
constexpr size_t kBriefHeirProbes = 16;
constexpr Duration kHeirPatience = 1s;
constexpr Duration kHeirPoll = 5ms;
constexpr Duration kHeirRetry = 500ms;
constexpr Duration kSpreadingRetry = 2s;
// Donors that have answered may each take so many more slabs in every round, so that the first to
// answer does not get them all.
constexpr Duration kRound = 20ms;
constexpr size_t kSlabsPerRound = 8;
constexpr size_t kSeatsPerStep = 16;  // Page-ins wait meanwhile.

// What is not a repair keeps stripes from writes, and holds two slabs for one.
constexpr size_t kMostUnhurriedRefills = 8;
constexpr size_t kMostRefillsPastTheLimit = 2;

constexpr Duration kRestAfterFailedFetch = 10s;
constexpr unsigned kMostRefusals = 3;
constexpr Duration kCrowdingReportInterval = 60s;

}  // namespace

bool Refills::take(Stripe& stripe, const Action& action) {
  if (stripe.is_frozen) {
    return action.reason != Action::Reason::kRescue;
  }
  if (!action.seat) {
    return false;
  }
  const Seat seat{stripe.key, *action.seat, action.reason == Action::Reason::kRepair};
  if (!is_open(seat)) {
    return false;
  }
  seat.is_repair ? seats_.push_front(seat) : seats_.push_back(seat);
  return !lacks_heirs_ && context_.now() >= failing_until_;
}

bool Refills::can_refill(const Stripe& stripe) const {
  return !stripe.shape().is_coded() && stripe.tier >= Tier::kSaved && !stripe.is_frozen &&
         context_.now() >= stripe.refill_after && stripe.live_pages() > 0 &&
         stripe.unreadable_pages() == 0 &&
         Refill::sources_of(stripe, context_.options.slab_size) != 0;
}

bool Refills::is_open(const Seat& seat) const {
  const Stripe* const stripe = layout_.find(seat.stripe);
  return stripe != nullptr && can_refill(*stripe);
}

// There may be thousands, and a step of the volume comes with each page-in.
bool Refills::step(bool look_around) {
  if (refills_.empty()) {
    return false;
  }
  if (std::exchange(shared_.has_news, false)) {
    look_around = true;
    const auto is_copied = [](const auto& one) {
      return one->stage() >= Refill::Stage::kConfirming;
    };
    std::ranges::stable_partition(refills_, is_copied);
  }
  look_around |= refills_.size() <= kMostUnhurriedRefills;  // Those wait for the clock too.
  bool needs_look = false;
  for (auto next = refills_.begin(); next != refills_.end();) {
    Refill& refill = **next;
    refill.step();
    if (refill.has_ended()) {
      needs_look |= conclude(refill);
      next = refills_.erase(next);
    } else if (refill.is_queued() && !look_around) {
      break;
    } else {
      ++next;
    }
  }
  return needs_look || refills_.empty();
}

// Returns whether its stripe needs more.
bool Refills::conclude(const Refill& refill) {
  Stripe* const stripe = refill.stripe();
  if (stripe == nullptr) {
    return false;
  }
  layout_.set_frozen(*stripe, false);
  if (refill.stage() == Refill::Stage::kDone) {
    failing_until_ = {};
    stripe->refusals = 0;
    placer_.note_donors_suffice();
    report_crowding(*stripe);
    return stripe->is_degraded();
  }
  if (refill.stage() == Refill::Stage::kFailed || ++stripe->refusals == kMostRefusals) {
    stripe->refill_after = failing_until_ = context_.now() + kRestAfterFailedFetch;
    stripe->refusals = 0;
  }
  return true;
}

void Refills::report_crowding(const Stripe& stripe) {
  const bool is_crowded = stripe.tier == Tier::kSaved && !stripe.is_degraded() &&
                          stripe.shape() == context_.options.protection;
  if (is_crowded && context_.now() >= next_report_at_) {
    next_report_at_ = context_.now() + kCrowdingReportInterval;
    spdlog::warn(
        "{}: too few racks have room, so new copies share racks or a zone. `spillway top "
        "--cluster` shows who could lend more",
        context_.options.name);
  }
}

size_t Refills::most_refills() const {
  if (placer_.is_at_borrow_limit()) {
    return kMostRefillsPastTheLimit;
  }
  return seats_.front().is_repair ? SIZE_MAX : kMostUnhurriedRefills;
}

void Refills::seek_heirs() {
  while (!seats_.empty() && !is_open(seats_.front())) {
    seats_.pop_front();
  }
  if (seats_.empty() || refills_.size() >= most_refills()) {
    lacks_heirs_ &= !seats_.empty() || !refills_.empty();
    return end_search(/*has_failed=*/false);
  }
  const Instant now = context_.now();
  if (seats_.front().is_repair != is_for_repairs_) {
    end_search(/*has_failed=*/false);
    is_for_repairs_ = seats_.front().is_repair;
    lacks_heirs_ = false;
  }
  if (!survey_ && lacks_heirs_ && now < next_search_at_) {
    return context_.wake_by(next_search_at_);
  }
  if (!survey_) {
    links_.close_unused();  // A donor that refused a moment ago may only have been restarting.
    const bool is_thorough = is_for_repairs_ && !lacks_heirs_;
    survey_.emplace(context_, links_, history_,
                    is_thorough ? kThoroughHeirProbes : kBriefHeirProbes, is_for_repairs_);
  }
  context_.wake_by(now + kHeirPoll);
  survey_->update();
  const size_t rounds = (now - survey_->started()) / kRound;
  const bool all_have_answered = survey_->count_awaited(kHeirPatience) == 0;
  if (!all_have_answered && rounds == 0) {
    return;
  }
  const bool is_last_try = all_have_answered && survey_->is_exhausted();
  const size_t most_each = is_last_try ? SIZE_MAX : kSlabsPerRound * std::max<size_t>(rounds, 1);
  size_t filled = 0;
  for (auto seat = seats_.begin(); seat != seats_.end() && seat->is_repair == is_for_repairs_;) {
    if (filled == kSeatsPerStep || refills_.size() >= most_refills()) {
      return context_.wake();
    }
    const bool is_met = !is_open(*seat) || fill(*seat, Planner::Spacing::kBest, most_each) ||
                        (is_last_try && fill(*seat, Planner::Spacing::kTolerable, most_each));
    if (!is_met && !is_last_try) {
      return survey_->widen();
    }
    filled += is_met ? 1 : 0;
    seat = is_met ? seats_.erase(seat) : seat + 1;
  }
  end_search(/*has_failed=*/!seats_.empty() && seats_.front().is_repair == is_for_repairs_);
}

bool Refills::fill(const Seat& seat, Planner::Spacing spacing, size_t most_each) {
  Stripe& stripe = *layout_.find(seat.stripe);
  const Member& member = stripe.member(seat.member);
  const bool only_spreads = !seat.is_repair && member.standing == Standing::kLent;
  if (only_spreads && spacing != Planner::Spacing::kBest) {
    return false;
  }
  Offer* const heir = Planner(*survey_, history_, context_.racks, 1)
                          .heir_for(stripe, seat.member, spacing, most_each);
  if (heir == nullptr) {
    return false;
  }
  if (!heir->link->save_record()) {
    heir->stage = Offer::Stage::kOut;
    heir->load.room = 0;
    return false;
  }
  heir->take_slab();
  refills_.push_back(std::make_shared<Refill>(context_, layout_, sealer_, shared_, stripe,
                                              seat.member, heir->link));
  refills_.back()->step();
  layout_.note_heir_for(stripe);
  if (std::exchange(lacks_heirs_, false) || layout_.is_source(stripe)) {
    context_.note_change();
  }
  return true;
}

void Refills::end_search(bool has_failed) {
  if (survey_) {
    survey_.reset();
    links_.close_unused();
  }
  if (has_failed) {
    next_search_at_ = context_.now() + (is_for_repairs_ ? kHeirRetry : kSpreadingRetry);
    if (!std::exchange(lacks_heirs_, true)) {
      context_.note_change();
    }
  }
}

}  // namespace spillway
