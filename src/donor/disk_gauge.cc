#include "donor/disk_gauge.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace spillway {
namespace {

using Seconds = std::chrono::duration<double>;

// These count only the time for which the disk had work.
constexpr Duration kShortestSample = 50ms;
constexpr Duration kTimeToRise = 500ms;
// A moment's stall must not hold up every write. A reclaim that meets one has slack.
constexpr Duration kTimeToFall = 2s;
// After a longer gap it was this process that stood still, which says nothing of the disk.
constexpr Duration kLongestGap = 250ms;
constexpr Duration kSeatLife = 3s;

uint64_t follow(uint64_t rate, uint64_t sample_bytes, Seconds length) {
  const double sample = static_cast<double>(sample_bytes) / length.count();
  const auto before = static_cast<double>(rate);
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
  if (!std::exchange(was_busy_, busy) || time > kLongestGap) {
    return;
  }
  sample_bytes_ += bytes;
  own_sample_bytes_ += own_bytes;
  sample_time_ += time;
  if (sample_time_ >= kShortestSample) {
    const Seconds length = std::exchange(sample_time_, {});
    own_rate_ = follow(own_rate(), std::exchange(own_sample_bytes_, 0), length);
    totals_.rate = follow(rate(), std::exchange(sample_bytes_, 0), length);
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
  return others;
}

}  // namespace spillway
