#include "donor/disk_gauge.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "base/size.h"

namespace spillway {
namespace {

using Seconds = std::chrono::duration<double>;

// A disk that is rationed has a burst in hand after a rest, and is quick until that is spent. This
// much is allowed for, and a sample spans several such rations.
constexpr Duration kRation = 100ms;
constexpr Duration kShortestSample = 250ms;
// These count only the time in samples.
constexpr Duration kTimeToRise = 500ms;
// A moment's stall must not hold up every write. A reclaim that meets one has slack.
constexpr Duration kTimeToFall = 2s;
// After a longer gap it was this process that stood still, which says nothing of the disk.
constexpr Duration kLongestGap = 250ms;
constexpr Duration kSeatLife = 3s;
constexpr Duration kRenewAfter = 5s;
constexpr Duration kExpireAfter = 10s;

// The least that a disk can do, if it saved so much in the first part of a busy period.
uint64_t proven_rate(uint64_t bytes, Duration busy_for) {
  if (busy_for < 0s || busy_for > kShortestSample) {
    return 0;
  }
  return static_cast<uint64_t>(static_cast<double>(bytes) / Seconds(busy_for + kRation).count());
}

// The truth lies between the rate while it worked, and the rate with its rests counted too.
// If the rate is old, a lower sample replaces it.
uint64_t follow(uint64_t rate, bool is_old, uint64_t sample_bytes, Seconds work, Seconds rest) {
  const auto bytes = static_cast<double>(sample_bytes);
  const auto before = static_cast<double>(rate);
  const Seconds length = work + rest;
  const double sample = std::clamp(before, bytes / length.count(), bytes / work.count());
  const Duration time_to_fall = is_old ? 0s : kTimeToFall;
  const double weight = length / (length + (sample > before ? kTimeToRise : time_to_fall));
  return std::max<uint64_t>(static_cast<uint64_t>(std::lerp(before, sample, weight)), 1);
}

}  // namespace

DiskGauge::DiskGauge(DiskBoard* board, uint64_t assumed_rate)
    : board_(board),
      totals_(board != nullptr ? board->totals : own_totals_),
      assumed_rate_(assumed_rate) {
  if (board != nullptr) {
    seat_ = &board->seats[board->seats_taken++ % board->seats.size()];
  }
}

DiskGauge::~DiskGauge() {
  if (seat_ != nullptr) {
    seat_->updated_at = Instant();
  }
}

void DiskGauge::measure(Instant now, uint64_t bytes_ever_saved, bool busy) {
  if (seat_ != nullptr) {
    seat_->saving = busy;
  }
  const uint64_t own_bytes = bytes_ever_saved - std::exchange(bytes_reported_, bytes_ever_saved);
  const uint64_t total = totals_.saved_bytes += own_bytes;
  const uint64_t bytes = total - std::exchange(total_seen_, total);
  const Duration time = now - std::exchange(last_call_, now);
  if (!std::exchange(was_busy_, busy)) {
    if (busy) {
      start_busy_period(now);
    }
    return;
  }
  worked_at_ = now;
  raise_to_proven_rate(now);
  if (time > kLongestGap) {
    return;
  }
  sample_bytes_ += bytes;
  own_sample_bytes_ += own_bytes;
  sample_time_ += time;
  if (sample_time_ > 0s && sample_time_ + sample_rest_ >= kShortestSample) {
    end_sample(now);
  }
}

void DiskGauge::start_busy_period(Instant now) {
  busy_since_ = now;
  saved_before_busy_ = bytes_reported_;
  if (!others_saving_) {
    sample_rest_ += std::min(now - worked_at_, kRation);
    totals_.busy_since = now;
    totals_.saved_before_busy = total_seen_;
  }
}

void DiskGauge::raise_to_proven_rate(Instant now) {
  const uint64_t own = proven_rate(bytes_reported_ - saved_before_busy_, now - busy_since_);
  const uint64_t all = proven_rate(minus_or_zero(total_seen_, totals_.saved_before_busy),
                                   now - totals_.busy_since.load());
  if (const uint64_t proven = std::max(own, all); proven > rate()) {
    totals_.rate = proven;
    totals_.measured_at = now;
  }
  own_rate_ = std::max(own_rate(), own);
}

void DiskGauge::end_sample(Instant now) {
  const Duration work = std::exchange(sample_time_, {});
  const Duration rest = std::exchange(sample_rest_, {});
  // Less work than this may have been one burst, which even a slow disk takes at once.
  const bool shows_limit = work >= kRation;
  const bool is_old = shows_limit && needs_renewal(now);
  own_rate_ = follow(own_rate(), is_old, std::exchange(own_sample_bytes_, 0), work, rest);
  const uint64_t followed = follow(rate(), is_old, std::exchange(sample_bytes_, 0), work, rest);
  if (totals_.rate.exchange(followed) == 0 || shows_limit) {
    totals_.measured_at = now;
  }
  has_found_limit_ |= shows_limit;
}

// A time far ahead is from before a reboot.
bool DiskGauge::is_older_than(Duration age, Instant now) const {
  return totals_.rate != 0 && std::chrono::abs(now - totals_.measured_at.load()) >= age;
}

bool DiskGauge::needs_renewal(Instant now) const {
  return is_older_than(kRenewAfter, now);
}

bool DiskGauge::forget_if_expired(Instant now) {
  if (!is_older_than(kExpireAfter, now)) {
    return false;
  }
  totals_.rate = own_rate_ = sample_bytes_ = own_sample_bytes_ = 0;
  sample_time_ = sample_rest_ = {};
  has_found_limit_ = false;
  return true;
}

uint64_t DiskGauge::rate() const {
  const uint64_t measured = totals_.rate;
  return measured != 0 ? measured : assumed_rate_;
}

DiskGauge::Others DiskGauge::exchange(Instant now, uint64_t unsaved_bytes, bool reclaiming) {
  Others others;
  if (board_ == nullptr) {
    return others;
  }
  seat_->unsaved_bytes = unsaved_bytes;
  seat_->reclaiming = reclaiming;
  seat_->updated_at = now;
  const size_t taken = std::min<size_t>(board_->seats_taken, board_->seats.size());
  for (const DiskBoard::Seat& seat : std::span(board_->seats).first(taken)) {
    // A time far ahead is from before a reboot.
    if (&seat != seat_ && std::chrono::abs(now - seat.updated_at.load()) < kSeatLife) {
      others.unsaved_bytes += seat.unsaved_bytes;
      others.savers += seat.saving ? 1 : 0;
      others.reclaiming |= seat.reclaiming;
    }
  }
  others_saving_ = others.savers > 0;
  return others;
}

}  // namespace spillway
