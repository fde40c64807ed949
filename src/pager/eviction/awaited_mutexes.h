#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "base/clock.h"

namespace spillway::pager {

// The priority-inheriting mutexes that threads wait for. The kernel writes to one without waiting
// for a pager, as when a wait starts again after a signal, and the C library aborts if that fails.
// Nothing tells of a wait that begins, so this looks at the threads now and then. Thread-safe.
class AwaitedMutexes {
 public:
  // Looking only when this says so holds its cost to about a twentieth of the time.
  bool look_is_due(pid_t process);
  // What the other processes in its memory await counts as its own.
  void look_at(pid_t process, std::span<const pid_t> sharers = {});
  // Whether any thread has ever been seen to wait for one.
  bool any_seen() const { return any_seen_; }
  // Those that have been seen lately, since they are likely to be waited for again.
  std::vector<uintptr_t> of(pid_t process);

 private:
  struct Sightings {
    Instant next_look{};
    std::map<uintptr_t, Instant> last_seen;
  };

  std::atomic<bool> any_seen_ = false;
  std::mutex mutex_;
  std::map<pid_t, Sightings> by_process_;
};

}  // namespace spillway::pager
