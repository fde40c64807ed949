#pragma once

#include "adviser/foreign_writes.h"
#include "base/clock.h"

namespace spillway::adviser {

// Notices that a container's owner has written the very limit that the adviser had imposed. A wrong
// yes would lower the total, so it says no while anybody else may have been changing that limit.
class SameLimitWatch {
 public:
  SameLimitWatch(const Path& limit_file, Path swap_off_pid)
      : writes_(limit_file), swap_off_pid_(std::move(swap_off_pid)) {}

  // Call it just before each reading of the limit, and note_change() if that is not as it was.
  bool is_written(Instant now);
  void note_change() { changed_at_ = monotonic_now(); }

 private:
  ForeignWrites writes_;
  const Path swap_off_pid_;
  std::string last_swap_off_;
  Instant checked_at_ = monotonic_now();
  Instant changed_at_ = checked_at_;
};

}  // namespace spillway::adviser
