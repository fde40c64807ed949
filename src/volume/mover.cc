#include "volume/mover.h"

#include <algorithm>

#include "base/bits.h"
#include "volume/donor_link.h"

namespace spillway {
namespace {

// Paced moves are small, so that a fault never queues behind much, and fewer while there are
// faults.
constexpr size_t kMinPacedPages = 2;
constexpr size_t kThriftyPages = 8;  // Below this, messages cost the processors more than pages do.
constexpr size_t kMaxPacedPages = 16;
constexpr size_t kPacedMoves = 8;
constexpr size_t kYieldingMoves = 2;
constexpr Duration kBurst = 1ms;
constexpr size_t kUnpacedMoves = 3;
constexpr size_t kMovesKeptForRescues = 4;
constexpr size_t kMovesLeftToStalledDisks = 4;

// Compaction starts when holes are this large a part of the live pages, beyond the open stripes.
// A busy volume soon refills its holes, so those that it can are left alone for a while.
constexpr double kTolerableWaste = 0.28;
constexpr uint64_t kOpenStripes = 2;
constexpr Duration kRefillTime = 3s;

constexpr Grade kAnyCode = Grade::kFewRacks;

constexpr Duration kShortestRest = 50ms;
constexpr unsigned kMaxRestDoublings = 7;

// Torn ones, once all that could be read from them has been moved. And once the stripe can never
// be decoded again, those without pages of their own. And all, if only a write that hangs on local
// disk keeps the stripe.
MemberMask useless_members_of(const Stripe& stripe) {
  // One that was merely missing may turn up, and need the others.
  const MemberMask left =
      stripe.members_where([](Member& one) { return one.standing != Standing::kGone; });
  const auto is_hung_disk = [](Member& one) {
    return !one.link() && one.reach() == Reach::kSilent;
  };
  if (stripe.live_pages() == 0 && stripe.members_where(is_hung_disk) != 0) {
    return left;
  }
  const MemberMask torn = left & stripe.members_where(std::mem_fn(&Member::may_be_stale));
  if (torn != 0 && stripe.are_all_pages_lost()) {
    return torn;
  }
  return left == 0 || stripe.is_enough(left) ? 0 : left & ~stripe.holders_of_live_pages();
}

}  // namespace

Mover::Mover(Context& context, Layout& layout, PageIns& page_ins, PageOuts& page_outs,
             Placer& placer)
    : context_(context),
      layout_(layout),
      page_ins_(page_ins),
      page_outs_(page_outs),
      placer_(placer) {}

void Mover::step(bool look_around) {
  unparking_.step(look_around);
  if (stripes_seen_ != layout_.stripes_ever_added()) {
    stripes_seen_ = layout_.stripes_ever_added();
    look_around |= should_compact(context_.now());
  }
  if (!job_ && !look_around && choose_at_ == Instant::max()) {
    return;
  }
  const Instant now = context_.now();
  if (look_around || now >= choose_at_) {
    choose_at_ = Instant::max();
    release_useless_members();
    begin(choose(now));
    abandon_stalled_moves();
  }
  if (job_) {
    work(now);
  }
  context_.wake_by(choose_at_);
}

// A stripe lasts as long as its lost pages do, and these would only take up their donors' room and
// hold up their drains.
void Mover::release_useless_members() {
  layout_.for_each_stripe([this](Stripe& stripe) {
    for (const unsigned i : SetBits(useless_members_of(stripe))) {
      if (Member& member = stripe.member(i); member.link() != nullptr) {
        member.link()->release(member);
        context_.note_change();
      }
    }
  });
}

// They make way for a job that can get on. The oldest stay, in case their disks are only slow.
void Mover::abandon_stalled_moves() {
  if (!job_ || job_->stripe->awaits_stalled_disk()) {
    return;
  }
  std::vector<Move*> stalled;
  for (Move& move : moves_) {
    if (move.awaits_stalled_disk()) {
      stalled.push_back(&move);
    }
  }
  std::ranges::stable_sort(stalled, {}, &Move::began);
  for (; stalled.size() > kMovesLeftToStalledDisks; stalled.pop_back()) {
    page_ins_.abandon(*stalled.back());
    context_.wake();
  }
}

std::optional<Mover::Job> Mover::choose(Instant now) {
  const bool compact = should_compact(now);
  const bool spread = context_.racks.are_one_for_each() && placer_.is_at_borrow_limit();
  const auto rank = [this](const Job& job) {
    const bool begun = job_ && job_->stripe == job.stripe;
    // Among repairs the one that makes room comes first, and then the most endangered. Otherwise,
    // what was begun is finished.
    return std::tuple(!job.stripe->awaits_stalled_disk(), job.reason,
                      layout_.merge_target_for(*job.stripe) != nullptr,
                      job.reason < Reason::kRepair && begun, job.priority,
                      job.stripe == layout_.pledge(), begun);
  };
  std::optional<Job> best;
  uint64_t backlog_pages = 0;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (stripe.live_pages() == 0) {
      return;
    }
    if (now < stripe.rest_until) {
      choose_at_ = std::min(choose_at_, stripe.rest_until);
      return;
    }
    const std::optional<Job> job = job_for(stripe, compact, spread);
    if (job && job->reason != Reason::kRescue && is_left_behind(stripe)) {
      choose_at_ = std::min(choose_at_, now + kShortestRest);
      return;
    }
    backlog_pages += job ? stripe.live_pages() : 0;
    if (job && !unparking_.is_worth_waiting_for(stripe) && (!best || rank(*job) > rank(*best))) {
      best = job;
    }
  });
  pace_.set_backlog(now, backlog_pages * context_.options.page_size);
  return best;
}

// Its pass is over, but not all its moves.
bool Mover::is_left_behind(const Stripe& stripe) const {
  return !(job_ && job_->stripe == &stripe) &&
         std::ranges::any_of(moves_, [&](const Move& move) { return move.is_from(stripe); });
}

std::optional<Mover::Job> Mover::job_for(Stripe& stripe, bool compact, bool spread) const {
  const MemberMask readable = stripe.members_where(
      [](const Member& member) { return !member.is_gone() && member.can_ask(); });
  const int64_t margin = stripe.margin();
  if (!stripe.is_enough(readable)) {
    // With too many gone to decode, the pages that lie on the survivors can still be saved.
    const bool is_wreck = !stripe.is_enough(stripe.members_where(std::not_fn(&Member::is_gone)));
    return is_wreck && readable != 0 && (readable & stripe.holders_of_live_pages()) != 0
               ? std::optional(Job{&stripe, Reason::kRepair, kAnyGrade, -margin})
               : std::nullopt;
  }
  // Its donor may be unable to park it.
  const auto is_awaiting_parking = [](const Member& member) {
    return member.answer != RecallAnswer::kNone && !member.is_gone();
  };
  if (stripe.members_where(is_awaiting_parking) != 0) {
    return Job{&stripe, Reason::kRescue, kAnyGrade, -margin};
  }
  if (stripe.is_degraded()) {
    return Job{&stripe, Reason::kRepair, kAnyGrade, -margin};
  }
  const auto is_possible = [this](Grade floor) {
    return layout_.room(floor) > 0 || !placer_.has_just_failed(floor);
  };
  if (stripe.members_where([](Member& one) { return one.standing == Standing::kLeaving; }) != 0) {
    // A drain waits for room with every spare, unless the pages could not outlive those who leave.
    const bool can_wait = stripe.is_enough(
        stripe.members_where([](Member& one) { return one.standing != Standing::kLeaving; }));
    const Grade floor = std::min(stripe.grade(), can_wait ? Grade::kPartlyLocal : Grade::kLocal);
    return is_possible(floor) ? std::optional(Job{&stripe, Reason::kLeaving, floor, 0})
                              : std::nullopt;
  }
  if (const int gain = Recoding::gain_from(stripe); gain > 0 && layout_.room(kAnyCode) > 0) {
    return Job{&stripe, Reason::kRecoding, kAnyCode, gain};
  }
  if (context_.hurry.is_disks_turn(context_.now())) {
    return std::nullopt;  // What follows can wait, and would compete for the disk.
  }
  const auto better = static_cast<Grade>(static_cast<int>(stripe.grade()) + 1);
  if (stripe.grade() <= Grade::kPartlyLocal && is_possible(better)) {
    return Job{&stripe, Reason::kOffLocalDisk, better, -static_cast<int>(better)};
  }
  if (spread && stripe.has_all_spares_in_one_rack() && is_possible(Grade::kWhole)) {
    return Job{&stripe, Reason::kSpreading, Grade::kWhole, 0};
  }
  if (stripe.grade() == Grade::kUncoded && placer_.is_at_borrow_limit() && is_possible(kAnyCode)) {
    return Job{&stripe, Reason::kSpreading, kAnyCode, 0};
  }
  const int64_t waste = int64_t{stripe.capacity()} - stripe.live_pages();
  const bool fits = layout_.room(stripe.grade()) >= stripe.offered_pages + stripe.live_pages();
  if (compact && static_cast<double>(waste) > kTolerableWaste * stripe.live_pages() &&
      !layout_.is_being_filled(stripe) &&
      (fits || (stripe.shape().is_coded() && is_possible(stripe.grade())))) {
    return Job{&stripe, Reason::kCompaction, stripe.grade(), waste};
  }
  const auto stays_slow = [](Member& one) {
    return one.link() && one.link()->speed().stays_slow();
  };
  if (stripe.slow && stripe.members_where(stays_slow) != 0 && is_possible(stripe.grade()) &&
      (layout_.quick_room() > 0 || !placer_.has_just_found_none_quick())) {
    return Job{&stripe, Reason::kSlowDonor, stripe.grade(), 0};
  }
  if (stripe.grade() < Grade::kWhole && is_possible(better)) {
    return Job{&stripe, Reason::kUpgrade, better, -static_cast<int>(better)};
  }
  return std::nullopt;
}

bool Mover::should_compact(Instant now) {
  uint64_t live = 0;
  uint64_t waste = 0;
  uint64_t open = 0;
  layout_.for_each_stripe([&](const Stripe& stripe) {
    live += stripe.live_pages();
    waste += stripe.live_pages() > 0 ? stripe.capacity() - stripe.live_pages() : 0;
    open = std::max(open, kOpenStripes * stripe.capacity());
  });
  if (static_cast<double>(waste) <=
      kTolerableWaste * static_cast<double>(live) + static_cast<double>(open)) {
    sparse_since_ = Instant::max();
    return false;
  }
  sparse_since_ = std::min(sparse_since_, now);
  return context_.options.protection.is_coded() || now - sparse_since_ >= kRefillTime;
}

void Mover::begin(std::optional<Job> job) {
  if (!job || !job_ || job->stripe != job_->stripe) {
    cursor_ = 0;
    moves_in_flight_ = 0;
    ++pass_;
  }
  job_ = job;
  set_source();
}

// An upgrade's stripe stays open, since there may turn out to be nothing better. But one whose
// pages are passing the borrow limit must come free.
void Mover::set_source() {
  const bool stays_open =
      job_ && job_->seeks_better_grade() && (job_->reason != Reason::kSpreading || cursor_ == 0);
  layout_.set_source(job_ ? job_->stripe : nullptr, stays_open);
}

void Mover::work(Instant now) {
  const Job& job = *job_;
  if (job.reason == Reason::kRepair) {
    look_beyond_local_disk();
  }
  if (job.has_deadline()) {
    look_beyond_slow_disks();
  }
  pace_.note_demands(now, std::exchange(context_.pages_demanded, 0));
  const bool paced = job.reason != Reason::kRescue && job.reason != Reason::kCompaction &&
                     job.reason != Reason::kRecoding;
  const uint64_t rate = paced_rate(now);
  const Window window = paced ? paced_window(now, rate) : Window{kUnpacedMoves, kMaxBatchPages};
  const size_t size = round_down(window.pages_each, size_t{context_.options.protection.data});

  while (moves_in_flight_ < window.moves && has_pages_left()) {
    const size_t idle = std::ranges::count_if(moves_, std::not_fn(&Move::is_busy));
    if (idle <= (job.reason == Reason::kRescue ? 0 : kMovesKeptForRescues)) {
      return;
    }
    const uint64_t room = room_for(job);
    if (room <= pages_being_read_) {
      wait_for_room();
      return;
    }
    if (paced && now < next_move_at_) {
      context_.wake_by(next_move_at_);
      return;
    }
    const size_t pages = start_move(std::min(size, room - pages_being_read_));
    const uint64_t bytes = paced ? pages * context_.options.page_size : 0;
    next_move_at_ = std::max(next_move_at_, now - kBurst) + Duration(1s) * bytes / rate;
  }
  // With a deadline to meet, the next stripe does not wait for the last moves of this one.
  if (moves_in_flight_ == 0 || (paced && job.has_deadline() && !has_pages_left())) {
    end_pass(now);
  }
}

uint64_t Mover::room_for(const Job& job) const {
  const Stripe* const partner = layout_.merge_target_for(*job.stripe);
  return (partner != nullptr ? partner->free_pages() : 0) +
         std::min({layout_.room(job.floor), layout_.room_for_moves_from(*job.stripe),
                   job.reason == Reason::kSlowDonor ? layout_.quick_room() : UINT64_MAX});
}

// Without its primary donor a volume reads from several donors, which all fall asleep between
// faults. That costs a busy program more than repair does, so then repair is best got over with.
uint64_t Mover::paced_rate(Instant now) const {
  const Stripe& stripe = *job_->stripe;
  const bool homeless = !stripe.shape().is_coded() && stripe.member(0).is_impaired();
  const uint64_t limit = context_.options.repair_rate;
  return homeless && pace_.demands_are_frequent() ? std::max<uint64_t>(limit, 1)
                                                  : pace_.rate(now, limit);
}

// Where donors are distant or wait for their disks, a window made for near and quick ones would set
// the speed, far below the pace.
Mover::Window Mover::paced_window(Instant now, uint64_t rate) const {
  if (job_->has_deadline() && pace_.is_overdue(now)) {
    return {.moves = kPacedMoves, .pages_each = kMaxBatchPages};  // Its hosts are slow or busy.
  }
  const VolumeOptions& options = context_.options;
  const bool distant = pace_.time_per_move() > kBurst;
  const uint64_t bytes = rate / (1s / kBurst) * (distant ? pace_.time_per_move() / kBurst : 1);
  // The rate limit says how fast the links are, and so how much a fault can afford to queue behind.
  const uint64_t affordable = options.repair_rate / (1s / kBurst) / options.page_size;
  const size_t least = std::max<size_t>(
      std::clamp<size_t>(affordable, kMinPacedPages, kThriftyPages), options.protection.data);
  return {.moves = pace_.is_yielding(now) && !distant ? kYieldingMoves : kPacedMoves,
          .pages_each = std::clamp<size_t>(bytes / options.page_size, least,
                                           distant ? kMaxBatchPages : kMaxPacedPages)};
}

// A stripe on local disk can have room for long after the donors have too, and is far slower to
// repair into.
void Mover::look_beyond_local_disk() {
  if (layout_.room(Grade::kUncoded) == 0 && layout_.room(kAnyGrade) > 0 &&
      !placer_.has_just_failed(Grade::kUncoded)) {
    placer_.want_replacement(Grade::kUncoded);
  }
}

// Ahead of need, since moves go to the slow disks whenever there is no other room.
void Mover::look_beyond_slow_disks() {
  const uint64_t quick = layout_.quick_room();
  if (quick <= layout_.stripe_capacity() / 2 && quick < layout_.dense_room()) {
    placer_.want_quick();
  }
}

bool Mover::has_pages_left() const {
  uint32_t cursor = cursor_;
  return job_->stripe->next_live(cursor).has_value();
}

void Mover::wait_for_room() {
  if (moves_in_flight_ > 0 && job_->floor != kAnyGrade) {
    return;
  }
  const bool needs_quick =
      job_->reason == Reason::kSlowDonor && layout_.quick_room() <= pages_being_read_;
  if ((job_->floor != kAnyGrade && placer_.has_just_failed(job_->floor)) ||
      (needs_quick && placer_.has_just_found_none_quick())) {
    begin(std::nullopt);
    choose_at_ = context_.now() + kShortestRest;
  } else if (needs_quick) {
    placer_.want_quick();
  } else if (job_->replaces_slabs()) {
    placer_.want_replacement(job_->floor);
  } else {
    placer_.want(job_->floor);
  }
}

size_t Mover::start_move(size_t max_pages) {
  std::array<PageNumber, kMaxBatchPages> pages;
  size_t count = 0;
  while (count < max_pages) {
    const std::optional<PageNumber> page = job_->stripe->next_live(cursor_);
    if (!page) {
      break;
    }
    pages[count++] = *page;
  }
  set_source();
  std::ranges::find_if_not(moves_, &Move::is_busy)->start(*this, std::span(pages).first(count));
  return count;
}

// Pages that are still there are on their way, could not be read, had nowhere to go, or are new.
void Mover::end_pass(Instant now) {
  Stripe& stripe = *job_->stripe;
  if (stripe.live_pages() > 0) {
    stripe.rest_until =
        now + kShortestRest * bit(std::min(stripe.failed_passes++, kMaxRestDoublings));
  }
  // If the better stripes are old ones, no lease has closed it, and it would take each late write.
  if (job_->seeks_better_grade() && layout_.room(job_->floor) > 0) {
    layout_.close_grades_below(job_->floor);
  }
  begin(std::nullopt);
  layout_.free_if_empty(stripe);
  choose_at_ = now;
}

void Mover::Move::start(Mover& mover, std::span<const PageNumber> pages) {
  mover_ = &mover;
  job_ = *mover.job_;
  source_ = job_.stripe->index();
  pass_ = mover.pass_;
  writing_ = false;
  size_ = pages.size();
  began_ = mover.context_.now();
  data_ = mover.context_.take_buffer();
  versions_.clear();
  for (const PageNumber page : pages) {
    versions_.push_back({page, mover.layout_.pages().find(page)->seal.write_number,
                         data_.data() + versions_.size() * mover.context_.options.page_size});
  }
  ++mover.moves_in_flight_;
  mover.pages_being_read_ += size_;
  const auto client =
      job_.reason == Reason::kRescue ? PageIns::Client::kRescuer : PageIns::Client::kMover;
  CHECK(mover.page_ins_.submit(pages, data_.data(), Urgency::kReadAhead, client, *this));
}

bool Mover::Move::awaits_stalled_disk() const {
  const Stripe* const source =
      is_busy() && !writing_ ? mover_->layout_.stripe_at(source_) : nullptr;
  return source != nullptr && source->awaits_stalled_disk();
}

void Mover::Move::complete(PageMask lost) {
  if (!std::exchange(writing_, true)) {
    write(lost);
    return;
  }
  Mover& mover = *std::exchange(mover_, nullptr);
  mover.moves_in_flight_ -= pass_ == mover.pass_ ? 1 : 0;
  if (!versions_.empty()) {
    mover.pace_.note_move(mover.context_.now() - began_);
  }
  VolumeStats& totals = mover.context_.totals;
  (job_.reason >= Reason::kRepair ? totals.pages_repaired : totals.pages_moved) += versions_.size();
}

void Mover::Move::write(PageMask lost) {
  size_t index = 0;
  std::erase_if(versions_, [&](const PageOuts::Version& version) {
    return (lost & bit(index++)) != 0 ||
           !mover_->layout_.pages().is_current(version.page, version.write_number);
  });
  std::ranges::sort(versions_, {}, &PageOuts::Version::page);  // Runs stay side by side.
  mover_->pages_being_read_ -= size_;
  mover_->page_outs_.submit_move(
      versions_, job_.floor, job_.replaces_slabs() ? Precedence::kRepair : Precedence::kOrdinary,
      job_.reason == Reason::kRescue ? PageOuts::Errand::kRescue : PageOuts::Errand::kMove, *this);
  mover_->context_.return_buffer(std::move(data_));
}

}  // namespace spillway
