#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <vector>

#include "base/clock.h"

namespace spillway::pager {

// The priority-inheriting mutexes that threads wait for. The kernel writes to one without waiting
// for a pager, as when a wait starts again after a signal, and the C library aborts if that fails.
// Nothing tells of a wait that begins, so this looks at the threads now and then. Thread-safe.
class AwaitedMutexes {
 public:
  // Does nothing if it has looked a moment ago.
  void look_at(pid_t process);
  // Those that have been seen lately, since they are likely to be waited for again.
  std::vector<uintptr_t> of(pid_t process);

 private:
  struct Sightings {
    Instant next_look{};
    std::map<uintptr_t, Instant> last_seen;
  };

  std::mutex mutex_;
  std::map<pid_t, Sightings> by_process_;
};

}  // namespace spillway::pager
