#include "donor/disk_gauge.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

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

// The truth lies between the rate while it worked, and the rate with its rests counted too.
uint64_t follow(uint64_t rate, uint64_t sample_bytes, Seconds work, Seconds rest) {
  const auto bytes = static_cast<double>(sample_bytes);
  const auto before = static_cast<double>(rate);
  const Seconds length = work + rest;
  const double sample = std::clamp(before, bytes / length.count(), bytes / work.count());
  const double weight = length / (length + (sample > before ? kTimeToRise : kTimeToFall));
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
  const Duration time = now - std::exchange(measured_at_, now);
  if (!std::exchange(was_busy_, busy)) {
    sample_rest_ += busy && !others_saving_ ? std::min(now - worked_at_, kRation) : Duration{};
    return;
  }
  worked_at_ = now;
  if (time > kLongestGap) {
    return;
  }
  sample_bytes_ += bytes;
  own_sample_bytes_ += own_bytes;
  sample_time_ += time;
  if (sample_time_ > 0s && sample_time_ + sample_rest_ >= kShortestSample) {
    const Seconds work = std::exchange(sample_time_, {});
    const Seconds rest = std::exchange(sample_rest_, {});
    own_rate_ = follow(own_rate(), std::exchange(own_sample_bytes_, 0), work, rest);
    totals_.rate = follow(rate(), std::exchange(sample_bytes_, 0), work, rest);
  }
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
