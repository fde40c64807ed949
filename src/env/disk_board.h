#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/clock.h"

namespace spillway {

// Memory in which the donors of one machine tell each other what they ask of the disk that they
// share. All zeros is an empty board. It has no lock, since any of them may be stopped or killed.
struct DiskBoard {
  struct Totals {
    std::atomic<uint64_t> saved_bytes;
    std::atomic<uint64_t> rate;        // Bytes a second; zero until it is measured.
    std::atomic<Instant> measured_at;  // When the disk last had enough work to confirm that.
    // When the disk last went from idle to busy, and `saved_bytes` then.
    std::atomic<Instant> busy_since;
    std::atomic<uint64_t> saved_before_busy;
  };

  // Written by one donor, and void unless it is kept fresh.
  struct Seat {
    std::atomic<Instant> updated_at;
    std::atomic<uint64_t> unsaved_bytes;
    std::atomic<bool> reclaiming;
    std::atomic<bool> saving;
  };

  Totals totals;
  std::atomic<uint64_t> seats_taken;
  std::array<Seat, 8192> seats;
};

}  // namespace spillway
