#pragma once

#include <atomic>

#include "os/event_loop.h"

namespace spillway::swap {

// Reads and writes the marks in the swap's folder for the areas' threads, which must not: any
// process that looks there holds the folder's lock while it allocates, and so may be waiting for
// those very threads. See journal/bug-381-folder-lock.md.
//
// Any thread may call, and none waits.
class FolderMarks {
 public:
  // The work is done on the thread of `loop`, which must not turn once this has been destroyed.
  explicit FolderMarks(EventLoop& loop) : loop_(loop) {}

  void note_whether_swept(bool works);
  // Each call has the mark looked at for the next, so ask again within a second.
  bool is_being_turned_off();
  bool is_being_forced_off();  // Likewise.

 private:
  enum class Sweeping : uint8_t { kUntried, kWorks, kFails };

  bool look_again(const std::atomic<Instant>& seen_at);

  EventLoop& loop_;
  std::atomic<Sweeping> sweeping_ = Sweeping::kUntried;
  std::atomic<bool> is_looking_ = false;
  std::atomic<Instant> seen_off_at_ = Instant::min();
  std::atomic<Instant> seen_forced_at_ = Instant::min();
};

}  // namespace spillway::swap
