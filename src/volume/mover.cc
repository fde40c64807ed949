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

// The next coded stripe needs a slab on nearly every donor, so the fullest must get one back first.
int64_t least_room_under(const Stripe& stripe) {
  uint64_t least = INT64_MAX;
  for (const unsigned i : SetBits(stripe.members_where(std::mem_fn(&Member::link)))) {
    least = std::min(least, stripe.member(i).link()->last_room());
  }
  return static_cast<int64_t>(least);
}

}  // namespace

Mover::Mover(Context& context, Layout& layout, PageIns& page_ins, PageOuts& page_outs,
             Placer& placer, Refills& refills)
    : context_(context),
      layout_(layout),
      page_ins_(page_ins),
      page_outs_(page_outs),
      placer_(placer),
      refills_(refills) {}

void Mover::look(bool look_around) {
  unparking_.step(look_around);
  if (stripes_seen_ != layout_.stripes_ever_added()) {
    stripes_seen_ = layout_.stripes_ever_added();
    look_around |= should_compact(context_.now());
  }
  if (!look_around && choose_at_ == Instant::max()) {
    return;
  }
  const Instant now = context_.now();
  if (look_around || now >= choose_at_) {
    choose_at_ = Instant::max();
    release_useless_members();
    begin(choose(now));
    abandon_stalled_moves();
  }
}

void Mover::step() {
  if (job_) {
    work(context_.now());
  }
  if (choose_at_ != Instant::max()) {
    context_.wake_by(choose_at_);
  }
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
  const VolumeFacts volume = volume_facts();
  const auto rank = [this](const Job& job) {
    const bool begun = job_ && job_->stripe == job.stripe;
    // A repair that finds no room yields to a move that makes some. Among repairs the most
    // endangered comes first. Otherwise, what was begun is finished.
    const bool goes_first =
        job.reason == Reason::kRescue || (job.regains_room && layout_.pages_to_repair() > 0 &&
                                          (placer_.is_stuck() || (begun && job_->regains_room)));
    return std::tuple(!job.stripe->awaits_stalled_disk(), goes_first, job.reason,
                      job.reason < Reason::kRepair && begun, job.priority, begun);
  };
  std::optional<Job> best;
  uint64_t backlog_pages = 0;
  is_regaining_room_ = false;
  refills_.forget_seats();
  layout_.for_each_stripe([&](Stripe& stripe) {
    const std::optional<Action> action = action_on(stripe, volume, compact);
    const bool may_come_back = unparking_.is_worth_waiting_for(stripe);
    const bool is_refilled = action && !may_come_back && refills_.take(stripe, *action);
    const std::optional<Job> job =
        action && !is_refilled ? job_for(stripe, *action, volume) : std::nullopt;
    if (!job) {
      return;
    }
    is_regaining_room_ |= job->regains_room;
    if (now < stripe.rest_until) {
      choose_at_ = std::min(choose_at_, stripe.rest_until);
      return;
    }
    if (job->reason != Reason::kRescue && is_left_behind(stripe)) {
      choose_at_ = std::min(choose_at_, now + kShortestRest);
      return;
    }
    backlog_pages += stripe.live_pages();
    if (!may_come_back && (!best || rank(*job) > rank(*best))) {
      best = job;
    }
  });
  layout_.count_repairs([this](const Stripe& stripe) { return refills_.can_refill(stripe); });
  pace_.set_backlog(now, backlog_pages * context_.options.page_size);
  return best;
}

// Its pass is over, but not all its moves.
bool Mover::is_left_behind(const Stripe& stripe) const {
  return !(job_ && job_->stripe == &stripe) &&
         std::ranges::any_of(moves_, [&](const Move& move) { return move.is_from(stripe); });
}

VolumeFacts Mover::volume_facts() const {
  // A move that has ended the wait of page-outs is seen through.
  const bool was_starved = job_ && job_->reason == Reason::kCompaction && job_->regains_room;
  VolumeFacts volume{.donors_stay_short = placer_.donors_stay_short(),
                     .is_starved = was_starved || (page_outs_.is_blocked() && placer_.is_stuck()),
                     .is_at_borrow_limit = placer_.is_at_borrow_limit(),
                     .is_disks_turn = context_.hurry.is_disks_turn(context_.now())};
  for (size_t tier = 0; tier < kTiers; ++tier) {
    volume.may_get[tier] = layout_.room(Tier(tier)) > 0 || !placer_.has_just_failed(Tier(tier));
  }
  volume.may_regain_room =
      !placer_.has_just_failed(Tier::kMemory, /*regaining=*/true) ||
      (is_regaining_room_ && layout_.room(Tier::kMemory) > context_.options.protection.data);
  layout_.for_each_stripe([&](const Stripe& stripe) {
    volume.has_copies_in_place_of_code |= stripe.tier == Tier::kSaved && stripe.live_pages() > 0 &&
                                          stripe.shape() != context_.options.protection;
  });
  return volume;
}

std::optional<Action> Mover::action_on(const Stripe& stripe, const VolumeFacts& volume,
                                       bool compact) const {
  if (stripe.live_pages() == 0) {
    return std::nullopt;
  }
  const std::vector<Holder> holders = stripe.holders(context_.racks);
  const MemberMask readable = stripe.members_where(
      [](const Member& member) { return !member.is_gone() && member.can_ask(); });
  const int64_t waste = int64_t{stripe.capacity()} - stripe.live_pages();
  const auto stays_slow = [](Member& one) {
    return one.link() && one.link()->speed().stays_slow();
  };
  const StripeFacts facts{
      .shape = stripe.shape(),
      .tier = stripe.tier,
      .holders = holders,
      .is_exposed = stripe.exposed,
      .has_salvage = readable != 0 && !stripe.is_enough(readable) &&
                     (readable & stripe.holders_of_live_pages()) != 0,
      .is_sparse = compact && static_cast<double>(waste) > kTolerableWaste * stripe.live_pages() &&
                   !layout_.is_being_filled(stripe),
      .has_sealed_holes = stripe.is_sealed() && waste > 0,
      .fits_elsewhere = layout_.room(stripe.tier) >= stripe.offered_pages + stripe.live_pages(),
      .should_leave_donor = stripe.slow && stripe.members_where(stays_slow) != 0 &&
                            (layout_.quick_room() > 0 || !placer_.has_just_found_none_quick())};
  return action_for(facts, volume);
}

std::optional<Mover::Job> Mover::job_for(Stripe& stripe, const Action& action,
                                         const VolumeFacts& volume) {
  if (action.floor != kAnyTier && action.reason != Reason::kCompaction && !action.regains_room &&
      !volume.may_get[static_cast<size_t>(action.floor)]) {
    return std::nullopt;
  }
  switch (action.reason) {
    case Reason::kRescue:
    case Reason::kRepair:
      return Job{action, &stripe, -stripe.margin()};
    case Reason::kOffLocalDisk:
      return Job{action, &stripe, -static_cast<int>(stripe.tier)};
    case Reason::kUpgradeForRoom:
      return Job{action, &stripe, -least_room_under(stripe)};
    case Reason::kCompaction:
      return Job{action, &stripe, stripe.capacity() - stripe.live_pages()};
    case Reason::kLeaving:
      return Job{action, &stripe, -int64_t{stripe.live_pages()}};
    default:
      return Job{action, &stripe, 0};
  }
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
      job_ && job_->seeks_better_tier() && (!job_->replaces_slabs() || cursor_ == 0);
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
                     (!job.regains_room || job.has_deadline());
  const uint64_t rate = pace_.rate(now, context_.options.repair_rate);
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
  // With a deadline to meet, the next stripe does not wait for the last moves of this one, unless
  // it needs this one's slabs.
  if (moves_in_flight_ == 0 ||
      (paced && job.has_deadline() && !job.regains_room && !has_pages_left())) {
    end_pass(now);
  }
}

uint64_t Mover::room_for(const Job& job) const {
  return std::min({layout_.room(job.floor), layout_.room_for_moves_from(*job.stripe),
                   job.reason == Reason::kSlowDonor ? layout_.quick_room() : UINT64_MAX});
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
// repair into. Waiting page-outs would lower this search's floor, so that it never failed, and each
// stripe that it found would be kept from them.
void Mover::look_beyond_local_disk() {
  if (layout_.room(Tier::kSaved) == 0 && layout_.room(kAnyTier) > 0 && !page_outs_.is_blocked() &&
      !placer_.has_just_failed(Tier::kSaved)) {
    placer_.want_replacement(Tier::kSaved);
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
  if (moves_in_flight_ > 0 && job_->floor != kAnyTier) {
    return;
  }
  const bool needs_quick =
      job_->reason == Reason::kSlowDonor && layout_.quick_room() <= pages_being_read_;
  if ((job_->floor != kAnyTier && placer_.has_just_failed(job_->floor, job_->regains_room)) ||
      (needs_quick && placer_.has_just_found_none_quick())) {
    begin(std::nullopt);
    choose_at_ = context_.now() + kShortestRest;
  } else if (needs_quick) {
    placer_.want_quick();
  } else if (job_->replaces_slabs()) {
    placer_.want_replacement(job_->floor, job_->regains_room);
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
    const unsigned doublings = std::min(stripe.failed_passes++, kMaxRestDoublings);
    // Or the next stripe would take the last of a reserve, and neither would come free.
    const bool goes_again = job_->regains_room && doublings == 0;
    stripe.rest_until = now + kShortestRest * (goes_again ? 0 : 1 << doublings);
  }
  // If the better stripes are old ones, no lease has closed it, and it would take each late write.
  if (job_->seeks_better_tier() && layout_.room(job_->floor) > 0) {
    layout_.close_tiers_below(job_->floor);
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
      versions_, job_.floor,
      job_.restores_protection() ? Precedence::kRepair : Precedence::kOrdinary,
      job_.reason == Reason::kRescue ? PageOuts::Errand::kRescue : PageOuts::Errand::kMove, *this);
  mover_->context_.return_buffer(std::move(data_));
}

}  // namespace spillway
