// How a link keeps its call up: it counts silence, renews the lease, hangs up and calls again.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "volume/donor_link.h"

namespace spillway {
namespace {

constexpr Duration kRenewal = 2s;
// After a partition, a new connection gets through long before TCP would retransmit on the old.
constexpr Duration kCallPatience = 4s;
// A donor that keeps talking is never silent, and could otherwise sit on a request for ever.
constexpr Duration kRequestPatience = 20s;
constexpr unsigned kMaxPatienceDoublings = 5;
// A call that has not been refused by then has met silence instead.
constexpr Duration kTimeToRefuse = 1s;
constexpr unsigned kLongestBackoff = 4;  // In ticks.
// A call that lasts no longer than this may have been ended by what was asked on it. After a few,
// asking again at once is of no use.
constexpr Duration kShortCall = 1s;
constexpr unsigned kMaxHangUps = 5;
// Short, since the fault may be on this side, and then there is nowhere else to go.
constexpr Duration kAvoidBadLink = 8s;
// Once may be a donor that died in the middle of the handshake.
constexpr unsigned kTurnedAwayOnPurpose = 2;

}  // namespace

void DonorLink::connect() {
  const Claim claim{.token = token_for(context_.credential, address_),
                    .epoch = context_.epoch(),
                    .name = context_.names()};
  Call::Caller& caller = *this;
  call_ =
      std::make_unique<Call>(context_.env.network.connect(address_),
                             context_.options.secrets.front(), claim, context_.env.random, caller);
  call_silence_ = {};
  tick_timer_->set_no_later_than(context_.now() + kTick);
}

void DonorLink::flush() {
  if (!garbled_) {
    return call_->channel().flush();
  }
  if (failed_reads_ + failed_writes_ == 0) {
    spdlog::warn("{}: pages were altered in transit, and are sent again. Check the network",
                 describe());
  }
  disconnect();
}

void DonorLink::note_garbled(Kind kind) {
  garbled_ = kind;
  flush_timer_->set_soon();
}

void DonorLink::note_failed_transfers() {
  const auto count = [this](Kind kind, unsigned& failures) {
    const bool failed = garbled_ == kind || std::ranges::count(requests_, kind, &Request::kind) > 0;
    if (failed && ++failures % kMaxHangUps == 0) {
      spdlog::warn("{} keeps failing to carry pages; using other donors. Check the network",
                   describe());
      distrust(kAvoidBadLink);
    }
  };
  count(Kind::kRead, failed_reads_);
  count(Kind::kWrite, failed_writes_);
  garbled_.reset();
}

// A donor that answers pings but never gets a page across holds no copy worth counting on.
bool DonorLink::fails_reads() const {
  return failed_reads_ >= kMaxHangUps && !members_.empty();
}

void DonorLink::disconnect() {
  note_failed_transfers();
  call_.reset();
  flush_timer_->cancel();
  held_.clear();
  for (const Request& request : std::exchange(requests_, {})) {
    request.done(Outcome::kUnanswered, {});
  }
  for (const auto& [id, done] : std::exchange(fetches_, {})) {
    done(Outcome::kUnanswered, {});
  }
  note_change();
  const Instant now = context_.now();
  reconnect_at_ = now + kTick * std::min(failed_calls_++, kLongestBackoff);
  tick_timer_->set_no_later_than(now + kTick);
  if (failed_calls_ == 1) {
    excused_ = true;
    tick_timer_->set_soon();
  }
}

// On a slow link one frame can take longer than all the patience. To hang up would start it again.
void DonorLink::note_slow_progress() {
  if (!is_up() || requests_.empty() || !call_->channel().is_inching_along()) {
    return;
  }
  call_silence_ = {};
  if (!is_flapping()) {
    if (reach() == Reach::kSilent) {
      note_change();
    }
    silence_ = {};
  }
}

// A disk goes on with the reads of a call that has ended. If it is slow enough, each new call would
// wait behind those until it too is ended. So its reads get twice as long as the last's.
bool DonorLink::has_overdue_request() const {
  const auto is_parked = [](const auto& one) { return one.second->standing >= Standing::kParked; };
  const auto is_older = [this](const Request& request, Duration time) {
    return ticks_ > request.sent_in_tick + time / kTick;
  };
  if (requests_.empty() || !is_older(requests_.front(), kRequestPatience)) {
    return false;
  }
  const unsigned doublings = std::ranges::any_of(members_, is_parked)
                                 ? std::min(overdue_calls_, kMaxPatienceDoublings)
                                 : 0;
  return std::ranges::any_of(requests_, [&](const Request& one) {
    return is_older(one, kRequestPatience * (one.kind == Kind::kRead ? 1U << doublings : 1));
  });
}

void DonorLink::tick() {
  note_slow_progress();
  if (!std::exchange(excused_, false) && (!is_up() || !requests_.empty())) {
    const Reach before = reach();
    const bool was_restarting = may_be_restarting();
    silence_ += kTick;
    call_silence_ += kTick;
    if (awaited_for_) {
      *awaited_for_ += kTick;
    }
    if (call_ && call_silence_ >= kTimeToRefuse) {
      end_refusal();
    }
    suspicion_ = Reach::kStalled;
    if (reach() == Reach::kSilent && before < Reach::kSilent && !members_.empty()) {
      spdlog::warn("{} is silent; protecting its pages elsewhere. Check that host and the network",
                   describe());
    }
    context_.changed |= reach() != before || may_be_restarting() != was_restarting;
    context_.wake();
  }
  const Instant now = context_.now();
  if (now >= distrusted_until_) {
    distrusted_until_ = Instant::min();
  }
  if (now >= slow_disk_until_) {
    slow_disk_until_ = Instant::min();
  }
  if (current_disk_wait() >= kTick) {
    note_change();  // The reads that wait may do better elsewhere.
  }
  ++ticks_;
  if (is_up() && requests_.empty()) {
    overdue_calls_ = 0;
  }
  if (has_overdue_request()) {
    ++overdue_calls_;
    spdlog::warn("{} talks, but leaves requests unanswered; it gets no new slabs", describe());
    distrust();
    disconnect();
  } else if (call_ && (call_silence_ > kCallPatience ||
                       std::ranges::count(context_.options.secrets, call_->secret()) == 0)) {
    disconnect();
  } else if (!call_ && now >= reconnect_at_) {
    connect();
  } else if (is_up() && now >= last_sent_ + kRenewal) {
    ping();
  }
  tick_timer_->set_no_later_than(is_up() && requests_.empty() ? last_sent_ + kRenewal
                                                              : now + kTick);
}

void DonorLink::on_end(const Channel::Ending& ending) {
  turned_away_ = call_->was_turned_away() ? turned_away_ + 1 : 0;
  if (!call_->is_welcome() && (ending.violation || turned_away_ >= kTurnedAwayOnPurpose)) {
    ++context_.totals.failed_handshakes;
  }
  if (ending.violation && !is_distrusted()) {
    distrust(kAvoidBadLink);
    spdlog::warn("{} is unusable: {}", describe(), ending.violation->message);
  } else if (turned_away_ == kTurnedAwayOnPurpose) {
    spdlog::warn(
        "{} keeps hanging up: is the cluster secret the same on both hosts? `spillway status` "
        "shows each one's",
        describe());
  } else if (call_->is_welcome()) {
    note_hang_up();
  }
  if (ending.state != StreamState::kRefused) {
    end_refusal();
  } else if (!std::exchange(refused_, true) && !members_.empty()) {
    spdlog::warn("{} refuses connections; protecting its pages elsewhere. Is its agent running?",
                 describe());
  }
  disconnect();
}

// It is no nearer for that, so its repair goes on.
void DonorLink::end_refusal() {
  if (std::exchange(refused_, false)) {
    awaited_for_.reset();
    silence_ = std::max(silence_, context_.options.repair_after);
  }
}

void DonorLink::note_hang_up() {
  hang_ups_ = context_.now() < welcomed_at_ + kShortCall ? hang_ups_ + 1 : 0;
  if (hang_ups_ < kMaxHangUps) {
    return;
  }
  if (!is_distrusted()) {
    spdlog::warn("{} keeps hanging up on requests, so it gets no new slabs; its log may say why",
                 describe());
  }
  distrust();
}

bool DonorLink::is_flapping() const {
  return hang_ups_ >= kMaxHangUps && last_heard_ < welcomed_at_ + kShortCall;
}

void DonorLink::note_answer() {
  const bool is_steady = last_heard_ >= welcomed_at_ + kShortCall;
  if (is_steady) {
    hang_ups_ = 0;
  }
  if (is_steady || (hang_ups_ < kMaxHangUps && failed_reads_ + failed_writes_ == 0)) {
    failed_calls_ = 0;
  }
}

}  // namespace spillway
