#include "policy/eviction/region_history.h"

#include <algorithm>

namespace spillway::policy {
namespace {

// From one clearing to the next. The wait begins at the first for new memory, and at the shortest
// for memory that has had a long rest. It then grows up to what the number of bits justifies.
constexpr Duration kFirstWait = 800ms;
constexpr Duration kShortestWait = 10ms;
constexpr int kWaitGrowth = 8;
constexpr Duration kWaitForFewBits = 1500ms;
constexpr Duration kWaitPerBit = 8ms;  // Setting one takes 0.5 µs under nested paging.
// A touch this soon after a clearing belongs to the same use.
constexpr Duration kSameUse = 25ms;

}  // namespace

RegionHistory::RegionHistory(Instant now) : cleared_at_(now), grew_at_(now), wait_(kFirstWait) {}

RegionHistory::Milliseconds RegionHistory::stamp(Instant time) {
  return std::chrono::duration_cast<Milliseconds>(time.time_since_epoch());
}

void RegionHistory::observe(const RegionSample& sample, Instant now) {
  const ChunkSet present = chunks_with(sample.present);
  const ChunkSet accessed = chunks_with(sample.accessed);
  paged_out_ &= known_ & ~present;
  const ChunkSet swapped = chunks_with(sample.swapped) | paged_out_;
  end_uses(accessed_ & ~accessed, now);  // The kernel has cleared those bits, or taken the pages.
  known_ &= present | swapped;
  const ChunkSet touched = (accessed & ~accessed_) | (present & ~known_);
  begin_uses(touched, now);
  const ChunkSet returned = touched & swapped_ & ~present_;
  const bool has_rested = is_huge_ ? now - cleared_at_ > wait_ / 2 + kSameUse
                                   : 2 * std::popcount(returned) >= std::popcount(touched);
  if (touched != 0 && has_rested) {
    wait_ = kShortestWait;
  }
  if ((present & ~present_) != 0) {
    grew_at_ = now;
  }
  known_ |= present;
  present_ = present;
  accessed_ = accessed;
  swapped_ = swapped;
  accessed_pages_ = count_pages(sample.accessed);
  is_partly_freed_ |= is_huge_ && swapped == 0 && count_pages(sample.present) < kRegionPages;
  is_huge_ = sample.is_huge;
}

void RegionHistory::begin_uses(ChunkSet chunks, Instant now) {
  for (const unsigned chunk : SetBits(chunks)) {
    const Milliseconds idle = stamp(now) - std::exchange(used_at_[chunk], stamp(now));
    if ((known_ & bit(chunk)) == 0) {
      interval_[chunk] = {};
    } else {
      interval_[chunk] = idle > kSameUse ? idle : interval_[chunk] * 3 / 4;
    }
  }
}

// A set bit hides all uses but the first. If it has been set for long, the last may be just now.
void RegionHistory::end_uses(ChunkSet chunks, Instant now) {
  for (const unsigned chunk : SetBits(chunks)) {
    if (stamp(now) - used_at_[chunk] > interval_[chunk] / 2) {
      used_at_[chunk] = stamp(now);
      interval_[chunk] = {};
    }
  }
}

void RegionHistory::note_cleared(Instant now) {
  end_uses(std::exchange(accessed_, 0), now);
  accessed_pages_ = 0;
  is_partly_freed_ = false;
  cleared_at_ = now;
  wait_ = std::min<Duration>(wait_ * kWaitGrowth, kWaitPerBit * kRegionPages);
}

// One that has gained pages at the last look is still being filled. The freed part of a huge page
// stays charged until the page is split, and clearing splits it.
bool RegionHistory::is_due_for_clearing(Instant now, int haste) const {
  const Duration longest =
      std::max<Duration>(kWaitForFewBits, kWaitPerBit * (is_huge_ ? 1 : accessed_pages_));
  return is_partly_freed_ || (accessed_ != 0 && now > grew_at_ &&
                              now - cleared_at_ >= std::min(wait_, longest) / haste);
}

Duration RegionHistory::likely_rest(unsigned chunk, Instant now) const {
  const Duration idle = stamp(now) - used_at_[chunk];
  const Duration interval = interval_[chunk];
  return idle < interval ? interval - idle + idle / 4 : 2 * (idle - interval) + interval / 4;
}

}  // namespace spillway::policy
