#include "volume/refill.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bits.h"
#include "volume/remote_member.h"

namespace spillway {
namespace {

// Reads are small and evenly spaced, so that a fault never waits behind much.
constexpr size_t kRowsPerCheck = 16;
constexpr size_t kMostChecksInFlight = 32;
constexpr Duration kCheckBurst = 1ms;
// Donors do not pace a last copy. It counts only once it is checked, so that sets the pace.
constexpr size_t kMostUnwitnessed = 16;
// An heir that ends none of the volume's fetches in this time is passed over. The next gets longer,
// since all may be busy.
constexpr Duration kTimePerSlab = 2s;

// An heir that doubts everything has far more likely lost its witness than found it wholly wrong,
// and one part is enough to tell which.
Doubts disputes_among(const Doubts& doubts) {
  return doubts.parts == Doubts::everything().parts ? Doubts{{1}} : doubts;
}

}  // namespace

MemberMask Refill::sources_of(const Stripe& stripe, uint64_t slab_size) {
  return stripe.members_where([slab_size](const Member& one) {
    return one.link() != nullptr && one.can_ask() && one.link()->can_fetch() &&
           !one.is_impaired() && one.size() == slab_size;
  });
}

Refill::Refill(Context& context, Layout& layout, Sealer& sealer, Shared& shared, Stripe& stripe,
               unsigned seat, std::shared_ptr<DonorLink> heir)
    : context_(context),
      layout_(layout),
      sealer_(sealer),
      shared_(shared),
      key_(stripe.key),
      seat_(seat),
      began_(context.now()),
      patience_(kTimePerSlab * bit(stripe.refusals)),
      heir_(std::make_unique<RemoteMember>(std::move(heir), context.slab_ids.take_next(),
                                           context.options.slab_size)),
      waiting_since_(began_) {
  // Sending costs more than vouching, so the member that serves the reads is the witness.
  for (MemberMask left = sources_of(stripe, heir_->size()); left != 0 && sources_.size() < 2;) {
    sources_.insert(sources_.begin(), stripe.best_to_read(left));
    left &= ~bit(sources_.front());
  }
  CHECK(!sources_.empty());
  charter_ = make_charter(stripe);
  layout_.set_frozen(stripe, true);
}

Charter Refill::make_charter(const Stripe& stripe) const {
  Charter charter{.terms = context_.charter_terms(heir_->slab())};
  std::vector<std::string_view> racks;
  const auto name = [&](const Member& member, unsigned seat) {
    DonorLink& link = *member.link();
    racks.push_back(link.site().rack);
    const auto rack = std::ranges::find(racks, racks.back()) - racks.begin();
    charter.hosts.push_back({link.public_token(), member.slab(), link.address(),
                             static_cast<uint8_t>(seat), static_cast<uint8_t>(rack)});
  };
  for (const unsigned i : sources_) {
    name(stripe.member(i), i);
  }
  name(*heir_, seat_);
  return charter;
}

void Refill::step() {
  Stripe* const stripe = this->stripe();
  if (has_ended()) {
    return;
  }
  if (stripe == nullptr || heir_->standing != Standing::kLent || !heir_->can_ask() ||
      heir_->is_impaired()) {
    return enter(Stage::kRefused);
  }
  if (!std::exchange(is_started_, true)) {
    prepare(*stripe);
  }
  if (stage_ < Stage::kConfirming) {
    wait_for_donors(*stripe);
  }
  if (stage_ == Stage::kConfirming) {
    confirm(*stripe);
  }
  if (stage_ == Stage::kChecking) {
    check(*stripe);
  }
}

void Refill::prepare(const Stripe& stripe) {
  const auto done = [weak = weak_from_this()](Stage if_not) {
    return [weak, if_not](Outcome outcome, Bytes) {
      if (const auto refill = weak.lock()) {
        --refill->unanswered_;
        refill->enter(outcome == Outcome::kOk ? Stage::kPreparing : if_not);
      }
    };
  };
  const uint16_t flags = stripe.is_degraded() ? kFlagRepair : 0;
  heir_->link()->request({.kind = Kind::kLease, .flags = flags, .slab = heir_->slab()},
                         bytes_of(LeaseTerms{heir_->size()}), {}, 0, done(Stage::kRefused));
  heir_->link()->name_agent(heir_->slab());  // Its order, which does so too, may never come.
  for (const unsigned i : sources_) {
    const Member& member = stripe.member(i);
    member.link()->request({.kind = Kind::kCharter, .slab = member.slab()}, charter_.to_bytes(), {},
                           0, done(Stage::kFailed));
  }
  unanswered_ = 1 + sources_.size();
}

void Refill::wait_for_donors(const Stripe& stripe) {
  const auto is_unfit = [&](unsigned i) { return stripe.member(i).is_impaired(); };
  DonorLink& heir = *heir_->link();
  if (stage_ == Stage::kPreparing && std::ranges::any_of(sources_, is_unfit)) {
    enter(Stage::kRefused);
  } else if (stage_ == Stage::kPreparing && unanswered_ == 0) {
    if (take_turn(stripe)) {
      order();
    }
  } else if (context_.now() >= std::max(waiting_since_, heir.last_fetched_at()) + patience_) {
    if (stage_ == Stage::kCopying) {
      heir.note_slow_disk();
    }
    enter(Stage::kRefused);
  }
}

// Only a repair with a witness is left to the donors' own pace.
bool Refill::take_turn(const Stripe& stripe) {
  if (!has_witness()) {
    return shared_.unwitnessed < kMostUnwitnessed;
  }
  return stripe.is_degraded() || spend(stripe.live_pages() * context_.options.page_size);
}

// Of the volume's `repair_rate`. False if that has to wait.
bool Refill::spend(uint64_t bytes) {
  const Instant now = context_.now();
  if (now < shared_.next_turn_at) {
    context_.wake_by(shared_.next_turn_at);
    return false;
  }
  shared_.next_turn_at = std::max(shared_.next_turn_at, now - kCheckBurst) +
                         Duration(1s) * bytes / std::max<uint64_t>(context_.options.repair_rate, 1);
  return true;
}

void Refill::order() {
  stage_ = Stage::kCopying;
  waiting_since_ = context_.now();
  shared_.unwitnessed += has_witness() ? 0 : 1;
  const FetchOrder order{.source = 0,
                         .witness = has_witness() ? HostIndex{1} : kNoHost,
                         .need = has_witness() ? Need::kSpareCopy : Need::kLastCopy};
  const auto done = [weak = weak_from_this()](Outcome outcome, Bytes body) {
    const auto refill = weak.lock();
    if (!refill || refill->has_ended()) {
      return;
    }
    const std::optional<Doubts> doubts = decode<Doubts>(body);
    if (outcome != Outcome::kOk || !doubts) {
      return refill->enter(outcome == Outcome::kNoRoom ? Stage::kRefused : Stage::kFailed);
    }
    refill->doubts_ = refill->has_witness() ? *doubts : Doubts::everything();
    refill->disputed_ = refill->has_witness() ? disputes_among(*doubts) : Doubts();
    refill->copied_at_ = refill->context_.now();
    refill->enter(refill->has_witness() ? Stage::kConfirming : Stage::kChecking);
  };
  heir_->link()->order_fetch(heir_->slab(), concatenate({bytes_of(order), charter_.to_bytes()}),
                             done);
}

// Two that have both come back with old disks would agree with each other.
void Refill::confirm(const Stripe& stripe) {
  bool are_confirmed = true;
  for (const unsigned i : sources_) {
    const Member& member = stripe.member(i);
    if (member.is_impaired() || member.reach() >= Reach::kStalled ||
        member.standing_since > began_) {
      doubts_ = Doubts::everything();
      stage_ = Stage::kChecking;
      return;
    }
    are_confirmed &= member.link()->confirm(copied_at_);
  }
  if (are_confirmed) {
    stage_ = Stage::kChecking;
  } else {
    context_.wake_by(context_.now() + kCheckBurst);
  }
}

void Refill::check(Stripe& stripe) {
  is_out_of_turn_ = !read_doubtful_rows(stripe);
  if (is_out_of_turn_ || unanswered_ > 0) {
    return;
  }
  heir_->link()->mark_checked(heir_->slab());
  const bool is_repair = stripe.is_degraded();
  if (!layout_.replace_member(stripe, seat_, heir_)) {
    return enter(Stage::kFailed);
  }
  if (disputed_.any()) {  // The copy is right, so the witness may not be.
    stripe.disputed = disputed_;
    context_.has_disputed_stripes = true;
  }
  (is_repair ? context_.totals.pages_repaired : context_.totals.pages_moved) += stripe.live_pages();
  enter(Stage::kDone);
}

// Returns whether all have been asked for. That the heir kept the rest is only its own word, so one
// request's worth of those, spread over the slab, is read back too.
bool Refill::read_doubtful_rows(const Stripe& stripe) {
  const auto is_due = [&](uint32_t row) {
    return stripe.record().is_live(row) &&
           (row >= sampled_from_ || doubts_.touch(layout_.extent_of(row), heir_->size()));
  };
  while (true) {
    while (next_row_ < stripe.rows() && !is_due(next_row_)) {
      ++next_row_;
    }
    if (next_row_ == stripe.rows()) {
      break;
    }
    if (shared_.reads_in_flight == kMostChecksInFlight ||
        !spend(kRowsPerCheck * context_.options.page_size)) {
      return false;
    }
    std::vector<uint32_t> rows;
    std::vector<Extent> extents;
    for (; next_row_ < stripe.rows() && rows.size() < kRowsPerCheck; ++next_row_) {
      if (is_due(next_row_)) {
        rows.push_back(next_row_);
        sampled_from_ = next_row_ + stripe.rows() / kRowsPerCheck;
        append_extent(extents, layout_.extent_of(next_row_));
      }
    }
    ++shared_.reads_in_flight;
    ++unanswered_;
    heir_->read(extents, Urgency::kReadAhead, Tagging::kUntagged,
                [weak = weak_from_this(), rows = std::move(rows)](Outcome outcome, Bytes payload) {
                  const auto refill = weak.lock();
                  if (refill && !refill->has_ended()) {
                    outcome == Outcome::kOk ? refill->take_rows(rows, payload) : refill->give_up();
                  }
                });
  }
  return true;
}

// The stripe takes no writes, so a row that is live now was live when it was copied.
void Refill::take_rows(std::span<const uint32_t> rows, Bytes payload) {
  --shared_.reads_in_flight;
  --unanswered_;
  context_.wake();
  const Stripe* const stripe = this->stripe();
  std::array<std::byte, kPageSize> plain;
  for (size_t i = 0; stripe != nullptr && i < rows.size(); ++i) {
    const CellRecord& cell = stripe->cells_of(0)[rows[i]];
    const std::byte* const sealed = &payload[i * context_.options.page_size];
    if (stripe->record().is_live(rows[i]) &&
        !sealer_.unseal(cell.page, cell.seal, sealed, plain.data())) {
      spdlog::warn("{}: the copy that {} made of a slab of {} is wrong; moving its pages instead",
                   context_.options.name, heir_->link()->site().host,
                   stripe->member(sources_.front()).link()->site().host);
      return give_up();
    }
  }
}

void Refill::enter(Stage stage) {
  if (has_ended()) {
    return;
  }
  shared_.reads_in_flight -= stage_ == Stage::kChecking ? unanswered_ : 0;
  shared_.unwitnessed -=
      stage >= Stage::kDone && stage_ > Stage::kPreparing && !has_witness() ? 1 : 0;
  stage_ = stage;
  shared_.has_news = true;
  context_.wake();
}

}  // namespace spillway
