#include "swap/write_gate.h"

#include <utility>

namespace spillway::swap {
namespace {

constexpr Duration kPatienceCheckInterval = 20ms;
constexpr Duration kTermsCheckInterval = 80ms;  // While writes may take any time.
// Long enough for the writes that the kernel has queued behind ours.
constexpr Duration kFailingLasts = 500ms;
constexpr Duration kPatienceOfAnEnding = 1s;

}  // namespace

WriteGate::WriteGate(Clock& clock, block::Device& inner, block::BlockDevice& pages,
                     WriteTerms& terms)
    : clock_(clock),
      inner_(inner),
      pages_(pages),
      terms_(terms),
      patience_check_(clock.new_timer([this] { check_patience(); })) {}

void WriteGate::submit(block::Request request) {
  if (request.operation != block::Operation::kWrite) {
    inner_.submit(std::move(request));
  } else if (clock_.now() < failing_until_) {
    request.done(false);
  } else if (waiting_.empty() && has_room()) {
    pass_on(std::move(request));
  } else {
    waiting_.push_back(std::move(request));
  }
}

void WriteGate::pass_on(block::Request request) {
  in_flight_bytes_ += request.length;
  inner_.submit(std::move(request));
}

void WriteGate::advance() {
  if (in_flight_bytes_ == 0) {
    return;
  }
  const Instant now = clock_.now();
  const uint64_t ended = in_flight_bytes_ - pages_.pending_write_bytes();
  in_flight_bytes_ -= ended;
  if (ended != 0 && now >= failing_until_) {
    terms_.written_bytes += ended;
  }
  if (ended != 0 || !is_writing_) {
    last_progress_ = now;
  }
  for (; !waiting_.empty() && has_room(); waiting_.pop_front()) {
    pass_on(std::move(waiting_.front()));
  }
  if (const bool was_writing = std::exchange(is_writing_, in_flight_bytes_ != 0);
      was_writing != is_writing_) {
    terms_.areas_writing += is_writing_ ? 1 : -1;
  }
  if (is_writing_ && !patience_check_->is_set()) {
    const bool is_endless = terms_.patience.load() == Duration::max();
    patience_check_->set(now + (is_endless ? kTermsCheckInterval : kPatienceCheckInterval));
  }
}

void WriteGate::check_patience() {
  const bool none_has_ended = is_writing_ && in_flight_bytes_ == pages_.pending_write_bytes();
  if (!none_has_ended) {
    return;
  }
  const Duration waited = clock_.now() - last_progress_;
  const bool may_give_way = waited >= kPatienceOfAnEnding;
  if (may_give_way) {
    terms_.have_stood_still = true;
  }
  if (waited >= terms_.patience.load() || (may_give_way && terms_.an_ending_is_stuck)) {
    fail_writes();
  }
}

void WriteGate::fail_writes() {
  failing_until_ = clock_.now() + kFailingLasts;
  for (; !waiting_.empty(); waiting_.pop_front()) {
    waiting_.front().done(false);
  }
  pages_.abandon_writes();
}

}  // namespace spillway::swap
