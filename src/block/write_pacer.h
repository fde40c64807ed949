#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/size.h"

namespace spillway::block {

// Decides when writes go to the store. Sealing and sending them takes the thread that reads need
// too, and a program waits for a read but seldom for a write. So writes go a slice at a time, and
// between slices the reads in flight may finish. See journal/block-speed.md.
class WritePacer {
 public:
  // About what a slice takes, so writes keep a good part of the thread however many reads come.
  static constexpr Duration kLongestPause = 500us;

  void note_read_begun(Instant now) {
    ++reads_;
    last_read_ = now;
  }
  void note_read_ended() { --reads_; }
  void note_write_begun() { ++writes_; }
  void note_write_ended() { --writes_; }
  void note_slice_ended(Instant now, bool store_is_full) {
    last_slice_ = now;
    last_full_ = store_is_full ? now : last_full_;
  }

  // Each slice wakes its donors and their disks, so while one is on its way, small writes gather.
  // A read that is slow for some other reason causes one pause only.
  Instant next_slice(Instant now, uint64_t waiting_bytes) const {
    if (writes_ != 0 && waiting_bytes < kSmallSlice && now < last_slice_ + kLongestPause) {
      return last_slice_ + kLongestPause;
    }
    return reads_ == 0 ? now : std::max(now, std::min(last_slice_, last_read_) + kLongestPause);
  }

  // A slice becomes one of the few batches that the store takes, so it is small only while there
  // are reads and the store keeps up.
  uint64_t slice_bytes(Instant now) const {
    return now < last_read_ + kLately && now >= last_full_ + kLately ? kSmallSlice : kLargeSlice;
  }

 private:
  static constexpr uint64_t kSmallSlice = 128 * kKiB;
  static constexpr uint64_t kLargeSlice = 256 * kKiB;
  static constexpr Duration kLately = 5ms;

  size_t reads_ = 0;
  size_t writes_ = 0;
  Instant last_read_ = Instant::min();
  Instant last_slice_ = Instant::min();
  Instant last_full_ = Instant::min();
};

}  // namespace spillway::block
