#pragma once

#include <atomic>
#include <deque>

#include "block/device.h"
#include "env/clock.h"

namespace spillway::swap {

// Holds an area's reads back until a time that a renewal sets, since nothing else can slow swapoff
// down. Faults cannot be told from its reads, so none is held for long. Other requests pass them:
// the kernel sends none for a slot that it is reading.
//
// Only the clock's thread may call.
class ReadBrake final : public block::Device {
 public:
  ReadBrake(Clock& clock, block::Device& inner, const std::atomic<Instant>& reads_wait_until);

  uint64_t size() const override { return inner_.size(); }
  void submit(block::Request request) override;

 private:
  void release_if_due();

  Clock& clock_;
  block::Device& inner_;
  const std::atomic<Instant>& reads_wait_until_;
  std::unique_ptr<Timer> check_;
  std::deque<block::Request> held_;  // No more than the transport has tags.
  Instant held_since_;
};

}  // namespace spillway::swap
