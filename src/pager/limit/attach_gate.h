#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "base/clock.h"

namespace spillway::pager {

// Keeps the pager from attaching to a process while that makes a call which a helper would spoil.
// Thread-safe.
class AttachGate {
 public:
  // For the scanner. If it succeeds, leave() must follow the attempt to attach.
  bool try_to_enter(pid_t process);
  void leave(pid_t process);

  // Waits until no attempt is under way. No other begins until a moment after reopen().
  void close(pid_t process);
  void reopen(pid_t process);

 private:
  std::mutex mutex_;
  std::condition_variable left_;
  std::multiset<pid_t> inside_;
  std::map<pid_t, Instant> closed_until_;
};

}  // namespace spillway::pager
