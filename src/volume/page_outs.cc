#include "volume/page_outs.h"

#include <algorithm>

#include "base/bits.h"
#include "volume/donor_link.h"
#include "volume/recheck.h"

namespace spillway {
namespace {

// 3 MiB: what 25 Gbit/s carries in a millisecond.
constexpr size_t kMaxCallerBatches = 12;
// A fault may be waiting for an eviction, and must not wait 100 ms.
constexpr Duration kRerouteAfter = 30ms;
// Nobody waits for a repair, and repair is what fills the links. Sending it twice would slow it, so
// it gets as long as a donor does before that counts as silent.
constexpr Duration kRerouteMovesAfter = 3s;
// When a late write still beats its replacement, the delay is on this host's side, and more
// replacements would only feed it. So for as long as writes stay late, they get twice as long as
// the slowest has lately taken.
constexpr Duration kLongestPatience = 4s;
constexpr unsigned kMaxDoublings = 8;
constexpr Duration kCongestionTime = 1s;
// A caller may take the room that a repair was read for. The next stripe is then the repair's.
constexpr Duration kMovePatience = 1s;
constexpr Duration kRecheck = 10ms;
constexpr Duration kTimeToLease = 10ms;
constexpr Duration kSlowMoveWrite = 200ms;
constexpr int kTimesSlowerThanOthers = 8;

}  // namespace

bool PageOuts::submit(std::span<const PageNumber> pages, const std::byte* data, Completion& done) {
  const size_t count = pages.size();
  CHECK(count <= kMaxBatchPages);
  if (open_ == nullptr || open_->count + count > kMaxBatchPages ||
      open_->submissions.size() == kMaxBatchPages) {
    if (caller_batches_ == kMaxCallerBatches) {
      return false;
    }
    open_ = &batches_.emplace_back(Batch{false, kAnyTier, take_spare()});
    ++caller_batches_;
  }
  open_->submissions.push_back({&done, low_bits(open_->count + count) & ~low_bits(open_->count)});
  for (size_t i = 0; i < count; ++i) {
    seal_into(*open_, pages[i], data + i * context_.options.page_size, 0);
  }
  pages_submitted_ += count;
  context_.wake();
  return true;
}

void PageOuts::submit_move(std::span<const Version> pages, Tier floor, Precedence precedence,
                           Errand errand, Completion& done) {
  Batch& batch = batches_.emplace_back(Batch{true, floor, take_spare()});
  batch.precedence = precedence;
  batch.can_wait = errand != Errand::kRescue;
  batch.is_packing = errand == Errand::kPacking;
  batch.wait_until = floor == kAnyTier ? context_.now() + kMovePatience : Instant();
  for (const Version& version : pages) {
    seal_into(batch, version.page, version.data, version.write_number);
  }
  batch.submissions.push_back({&done, batch.unsaved});
  context_.wake();
}

// An attempt that is under way commits only the pages that are still unsaved.
void PageOuts::abandon(Completion& done) {
  for (Batch& batch : batches_) {
    const auto found = std::ranges::find(batch.submissions, &done, &Submission::done);
    if (found != batch.submissions.end() && found->pages != 0) {
      abandoned_.push_back({&done, (batch.unsaved & found->pages) >> *SetBits(found->pages)});
      batch.unsaved &= ~found->pages;
      batch.submissions.erase(found);
      return;
    }
  }
}

SealedPages PageOuts::take_spare() {
  if (spares_.empty()) {
    return SealedPages(context_.options.page_size);
  }
  SealedPages spare = std::move(spares_.back());
  spares_.pop_back();
  return spare;
}

void PageOuts::seal_into(Batch& batch, PageNumber page, const std::byte* data, uint64_t replaces) {
  const size_t index = batch.count++;
  batch.pages[index] = {page, batch.sealed.seal(index, sealer_, page, data), replaces};
  batch.unsaved |= bit(index);
  batch.unsent |= bit(index);
}

void PageOuts::collect() {
  if (attempts_.empty() && batches_.empty() && abandoned_.empty()) {
    return;
  }
  const Instant now = context_.now();
  std::erase_if(attempts_, [&](Attempt& attempt) {
    attempt.failed |= attempt.is_overtaken();
    if (attempt.unanswered != 0) {
      watch(attempt, now);
      return false;
    }
    end(attempt);
    return true;
  });
  complete_saved();
}

void PageOuts::dispatch() {
  blocked_ = false;
  for (Batch& batch : batches_) {
    if (!batch.is_move && context_.hurry.holds_back(context_.now())) {
      continue;
    }
    while ((batch.unsent &= batch.unsaved) != 0) {
      Stripe* const stripe = pick_for(batch);
      if (stripe != nullptr && waits_for_quicker(batch, *stripe)) {
        break;
      }
      if (stripe != nullptr) {
        start_attempt(batch, *stripe);
      } else if (batch.is_move && context_.now() >= batch.wait_until) {
        if (context_.now() < batch.hopeful_until) {
          break;
        }
        batch.unsaved &= ~batch.unsent;
        context_.wake();
      } else {
        blocked_ = true;
        break;
      }
    }
  }
  if (!batches_.empty() && context_.hurry.role != Hurry::Role::kNone) {
    context_.wake_by(context_.hurry.next_change(context_.now()));
  }
}

Stripe* PageOuts::pick_for(const Batch& batch) {
  if (batch.is_move) {
    Stripe* const target = layout_.pick(batch.floor);
    const Page& page = batch.pages[*SetBits(batch.unsent)];
    const auto entry = layout_.pages().find(page.number);
    const bool may_go =
        target == nullptr || batch.is_packing || !entry ||
        layout_.room_for_moves_from(layout_.find(entry->place).stripe) >= target->shape().data;
    return may_go ? target : nullptr;
  }
  const bool is_urgent = context_.hurry.sends_to_disk(context_.now());
  Stripe* const stripe = is_urgent ? urgent_.pick() : nullptr;
  return stripe != nullptr ? stripe : layout_.pick_for_page_out(batch.floor);
}

// If the last lease was from donors with quick disks, the next one is probably on its way.
bool PageOuts::waits_for_quicker(Batch& batch, const Stripe& stripe) {
  if (!stripe.slow || batch.is_move || !layout_.is_newest_stripe_quick()) {
    return false;
  }
  batch.quick_room_by = std::min(batch.quick_room_by, context_.now() + kTimeToLease);
  if (context_.now() >= batch.quick_room_by) {
    return false;
  }
  context_.wake_by(batch.quick_room_by);
  return true;
}

void PageOuts::start_attempt(Batch& batch, Stripe& stripe) {
  const unsigned columns = stripe.shape().data;
  const unsigned count = std::popcount(batch.unsent);
  std::vector<uint32_t> rows =
      layout_.take_rows(stripe, (count + columns - 1) / columns, batch.is_move);
  PageMask pages = batch.unsent;
  for (size_t left = count; left > rows.size() * columns; --left) {
    pages &= ~std::bit_floor(pages);
  }
  batch.unsent &= ~pages;
  if (open_ == &batch) {
    open_ = nullptr;
  }
  Attempt& attempt = attempts_.emplace_back(
      Attempt{&batch, pages, stripe, std::move(rows), context_.now(), patience_for(batch)});
  lay_out(attempt);
  for (const unsigned member : SetBits(low_bits(stripe.shape().width()))) {
    send(attempt, member);
  }
  context_.wake_by(attempt.sent_at + attempt.patience);
}

void PageOuts::lay_out(const Attempt& attempt) {
  const size_t page_size = context_.options.page_size;
  const Protection shape = attempt.stripe.shape();
  const size_t rows = attempt.rows.size();
  extents_.clear();
  for (const uint32_t row : attempt.rows) {
    append_extent(extents_, layout_.extent_of(row));
  }
  grid_.clear();
  for (const unsigned i : SetBits(attempt.pages)) {
    grid_.push_back(attempt.batch->sealed.at(i));
  }
  if (!shape.is_coded()) {
    return;
  }
  if (!parity_) {
    parity_ = Buffer((kMaxBatchPages / shape.data + 1) * shape.spare * page_size);
    padding_.resize(page_size);
  }
  grid_.resize(rows * shape.data, padding_.data());
  for (size_t i = 0; i < rows * shape.spare; ++i) {
    grid_.push_back(parity_.data() + i * page_size);
  }
  for (size_t row = 0; row < rows; ++row) {
    std::array<std::byte*, Protection::kMaxWidth> pages{};
    for (unsigned member = 0; member < shape.width(); ++member) {
      pages[member] = grid_[member * rows + row];
    }
    code_.encode(pages.data());
  }
}

void PageOuts::send(Attempt& attempt, unsigned member_index) {
  const size_t page_size = context_.options.page_size;
  const size_t rows = attempt.rows.size();
  const size_t first = attempt.stripe.shape().is_coded() ? member_index * rows : 0;
  parts_.clear();
  for (std::byte* page : std::span(grid_).subspan(first, rows)) {
    if (!parts_.empty() &&
        static_cast<std::byte*>(parts_.back().iov_base) + parts_.back().iov_len == page) {
      parts_.back().iov_len += page_size;
    } else {
      parts_.push_back({page, page_size});
    }
  }
  // The pages stay until their batch is complete, and after that this attempt no longer counts.
  const bool stay =
      attempt.batch->sealed.may_be_sent_in_place() && !attempt.stripe.shape().is_coded();
  const Handover handover = stay ? Handover::kInPlace : Handover::kCopy;
  attempt.unanswered |= bit(member_index);
  attempt.stripe.member(member_index)
      .write(extents_, parts_, handover, attempt.batch->precedence,
             [this, &attempt, member_index](Outcome outcome, Bytes) {
               on_answer(attempt, member_index, outcome);
             });
}

void PageOuts::on_answer(Attempt& attempt, unsigned member_index, Outcome outcome) {
  attempt.unanswered &= ~bit(member_index);
  attempt.failed |= outcome != Outcome::kOk;
  if (attempt.is_overtaken()) {
    return context_.wake();  // That member may have been replaced.
  }
  Member& member = attempt.stripe.member(member_index);
  if (outcome == Outcome::kOk) {
    time_answer(attempt, member);
  } else if (outcome == Outcome::kGarbled) {
    // Once the batch is complete, pages that were sent in place may have been overwritten here.
    if (attempt.batch != nullptr) {
      member.link()->note_garbled(Kind::kWrite);
    }
  } else if (outcome != Outcome::kUnanswered && member.standing == Standing::kLent &&
             !member.is_sealed) {
    // A donor gives notice before it has reason to refuse a write.
    member.damaged = true;
    if (DonorLink* link = member.link()) {
      link->distrust();
    } else {
      context_.disk_failed = true;
    }
    context_.note_change();
  }
  if (attempt.unanswered == 0 || attempt.failed) {
    context_.wake();
  }
}

// A donor says when its disk holds up a page-out, but not when it holds up a repair. That shows
// only in how much later it answers than the stripe's other members.
void PageOuts::time_answer(Attempt& attempt, const Member& member) {
  if (attempt.batch == nullptr || !attempt.batch->is_move || member.link() == nullptr) {
    return;
  }
  const Duration took = context_.now() - attempt.sent_at;
  attempt.quickest_answer = std::min(attempt.quickest_answer, took);
  if (took >= std::max(kSlowMoveWrite, kTimesSlowerThanOthers * attempt.quickest_answer)) {
    member.link()->note_slow_disk();
  }
}

void PageOuts::watch(Attempt& attempt, Instant now) {
  if (attempt.rerouted || attempt.batch == nullptr) {
    return;
  }
  if (is_too_slow_for_hurry(attempt)) {
    return reroute(attempt);
  }
  const bool late = now >= attempt.sent_at + attempt.patience;
  for (const unsigned member : SetBits(late ? attempt.unanswered : 0)) {
    // One that has blamed its disk is not stalled, and a second write would only add to its load.
    if (DonorLink* link = attempt.stripe.member(member).link(); link && !link->has_slow_disk()) {
      link->suspect(Reach::kStalled, attempt.patience);
    }
  }
  const bool has_better = attempt.stripe.slow && layout_.quick_room() > 0;
  if (attempt.failed || (late && (has_better || !attempt.stripe.is_sound()))) {
    if (!attempt.failed) {
      ++attempt.batch->stalls;
      attempt.batch->hopeful_until = now + kMovePatience;
    }
    reroute(attempt);
  } else {
    context_.wake_by(late ? now + recheck_interval(now - attempt.sent_at, kRecheck)
                          : attempt.sent_at + attempt.patience);
  }
}

// When the disk's turn begins, what donors have not yet acknowledged goes to the disk too.
bool PageOuts::is_too_slow_for_hurry(const Attempt& attempt) {
  if (attempt.batch->is_move || !context_.hurry.sends_to_disk(context_.now())) {
    return false;
  }
  return attempt.stripe.member(0).link() == nullptr ? urgent_.is_overdue(attempt.sent_at)
                                                    : attempt.sent_at < context_.hurry.to_disk_at;
}

// Two stalls in a row may be one dead rack. Each one after that doubles the wait.
Duration PageOuts::patience_for(const Batch& batch) const {
  if (batch.can_wait) {
    return std::min<Duration>(kRerouteMovesAfter * bit(std::min(batch.stalls, kMaxDoublings)),
                              kLongestPatience);
  }
  const Duration least = context_.now() < congested_until_ ? congested_patience_ : kRerouteAfter;
  const unsigned doublings = std::clamp(batch.stalls, 1U, kMaxDoublings) - 1;
  return std::clamp<Duration>(kRerouteAfter * bit(doublings), least, kLongestPatience);
}

void PageOuts::note_congestion(const Attempt& attempt) {
  const Instant now = context_.now();
  const Duration earlier = now < congested_until_ ? congested_patience_ * 7 / 8 : kRerouteAfter;
  congested_patience_ =
      std::clamp(std::max(earlier, 2 * (now - attempt.sent_at)), kRerouteAfter, kLongestPatience);
  congested_until_ = now + kCongestionTime + congested_patience_;
}

void PageOuts::reroute(Attempt& attempt) {
  if (attempt.batch != nullptr && !std::exchange(attempt.rerouted, true)) {
    attempt.batch->unsent |= attempt.pages;
    ++context_.totals.rerouted_writes;
  }
}

void PageOuts::end(Attempt& attempt) {
  Batch* const batch = attempt.batch;
  // A member may have said yes and been lost since. An acknowledgement means every copy is held.
  const auto is_lost = [](Member& one) {
    return one.is_gone() || one.may_be_stale || one.reach() == Reach::kSilent;
  };
  if (attempt.failed || attempt.stripe.members_where(is_lost) != 0) {
    reroute(attempt);
  } else if (batch != nullptr) {
    const bool is_still_congested = !batch->is_move && !attempt.stripe.slow &&
                                    context_.now() < congested_until_ &&
                                    context_.now() > attempt.sent_at + kRerouteAfter;
    if ((attempt.rerouted || is_still_congested) && (batch->unsaved & attempt.pages) != 0) {
      note_congestion(attempt);
    }
    size_t nth = 0;
    for (const unsigned i : SetBits(attempt.pages)) {
      const Cell cell = attempt.cell_of(nth++);
      const Page& page = batch->pages[i];
      if ((batch->unsaved & bit(i)) != 0 &&
          (!batch->is_move || layout_.pages().is_current(page.number, page.replaces))) {
        layout_.commit(page.number, page.seal, attempt.stripe, cell);
      }
    }
    batch->unsaved &= ~attempt.pages;
  }
  layout_.settle(attempt.stripe, attempt.rows);
}

void PageOuts::add_to(VolumeStats& stats, Instant confirmed_since) const {
  for (const Attempt& attempt : attempts_) {
    if (attempt.batch != nullptr && !attempt.failed &&
        !attempt.stripe.is_confirmed_whole(confirmed_since)) {
      stats.degraded_bytes +=
          std::popcount(attempt.pages & attempt.batch->unsaved) * context_.options.page_size;
    }
  }
}

void PageOuts::complete_saved() {
  std::list<Batch> saved;
  for (auto next = batches_.begin(); next != batches_.end();) {
    if (const auto batch = next++; batch->unsaved == 0) {
      saved.splice(saved.end(), batches_, batch);
    }
  }
  for (Batch& batch : saved) {
    for (Attempt& attempt : attempts_) {
      attempt.batch = attempt.batch == &batch ? nullptr : attempt.batch;
    }
    open_ = open_ == &batch ? nullptr : open_;
    if (spares_.size() < kMaxCallerBatches) {
      spares_.push_back(std::move(batch.sealed));
    }
    caller_batches_ -= batch.is_move ? 0 : 1;
    context_.totals.pages_out += batch.is_move ? 0 : batch.count;
  }
  const auto complete = [this](Completion* done, PageMask lost) {
    if (!context_.closed) {
      done->complete(lost);
    }
  };
  for (const Submission& submission : std::exchange(abandoned_, {})) {
    complete(submission.done, submission.pages);
  }
  for (const Batch& batch : saved) {
    for (const Submission& submission : batch.submissions) {
      complete(submission.done, 0);
    }
  }
}

}  // namespace spillway
