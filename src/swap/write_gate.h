#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "block/block_device.h"

namespace spillway::swap {

// What the watchdog's thread and those of the areas tell each other.
struct WriteTerms {
  // How many bytes of an area's writes may be in flight. Each takes memory on its way.
  std::atomic<uint64_t> window = UINT64_MAX;
  // An area's writes fail once none of them has ended for this long.
  std::atomic<Duration> patience = Duration::max();
  // Writes that have stood still for a second fail for its sake.
  std::atomic<bool> an_ending_is_stuck = false;

  std::atomic<bool> have_stood_still = false;  // In that way. Its reader clears it.
  std::atomic<uint64_t> written_bytes = 0;
  std::atomic<int> areas_writing = 0;
};

// Holds a swap area's writes to the terms. When a write fails the kernel keeps its pages, the
// threads that wait for the device go on, and a kill can free those pages. Reads and discards pass
// writes that wait here, since the kernel sends none for a slot that it is writing.
//
// Only the clock's thread may call.
class WriteGate final : public block::Device {
 public:
  // `inner` must pass each write on to `pages` at once.
  WriteGate(Clock& clock, block::Device& inner, block::BlockDevice& pages, WriteTerms& terms);

  uint64_t size() const override { return inner_.size(); }
  void submit(block::Request request) override;

  // Call it after each turn of the event loop.
  void advance();
  // Fails the writes that have not ended, and those that come in the next moments.
  void fail_writes();

 private:
  bool has_room() const { return pages_.pending_write_bytes() < terms_.window; }
  void pass_on(block::Request request);
  void check_patience();

  Clock& clock_;
  block::Device& inner_;
  block::BlockDevice& pages_;
  WriteTerms& terms_;
  std::unique_ptr<Timer> patience_check_;
  std::deque<block::Request> waiting_;  // No more than the transport has tags.
  uint64_t in_flight_bytes_ = 0;        // With those that have ended since advance().
  bool is_writing_ = false;
  Instant last_progress_;
  Instant failing_until_ = Instant::min();
};

}  // namespace spillway::swap
