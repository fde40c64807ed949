#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace spillway {

// How fast a volume repairs. When a rack dies every host repairs at once, and at their full rates
// they would fill the links that faults need. So each goes evenly, just fast enough to be done by a
// deadline. A small backlog is cleared sooner, though less so while its program is faulting.
class Pace {
 public:
  // All that there is to move. The deadline runs from when this was last zero.
  void set_backlog(Instant now, uint64_t bytes);
  // How many pages a program has asked for since the last call.
  void note_demands(Instant now, uint64_t pages);
  // How long some pages took to be read and written again.
  void note_move(Duration duration);

  bool is_yielding(Instant now) const { return now < yield_until_; }
  // So far past the deadline that something other than the rate must be holding it back.
  bool is_overdue(Instant now) const;
  // In bytes a second, never zero.
  uint64_t rate(Instant now, uint64_t limit) const;
  // The time that each move must cover, if the window is not to hold the rate down. Zero at first.
  Duration time_per_move() const;

 private:
  uint64_t backlog_ = 0;
  Instant due_{};
  Instant yield_until_{};
  std::optional<Duration> quickest_move_;  // Of this backlog.
  Duration usual_move_{};
};

}  // namespace spillway
