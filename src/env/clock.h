#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"

namespace spillway {

// Who waits for an urgent request: a whole program, or one thread while others go on working.
enum class Waiter : uint8_t { kWholeProgram, kOneOfMany };

// Calls its action once for each time it is set, never from inside set(). Destroying it cancels
// it, which its own action may do.
class Timer {
 public:
  virtual ~Timer() = default;

  // Replaces any earlier setting. A time in the past means as soon as possible.
  virtual void set(Instant when) = 0;
  virtual void cancel() = 0;
  // When it will fire; Instant::max() if it is not set, which includes while its action runs.
  virtual Instant when() const = 0;

  bool is_set() const { return when() != Instant::max(); }
  void set_no_later_than(Instant latest) {
    if (latest < when()) {
      set(latest);
    }
  }
  void set_soon() { set_no_later_than(Instant{}); }
};

// One process's monotonic time. It runs on while the process is paused.
class Clock {
 public:
  virtual ~Clock() = default;

  virtual Instant now() const = 0;
  virtual std::unique_ptr<Timer> new_timer(std::function<void()> action) = 0;

  // Hints that polling could pay. A program is waiting on a request that has just come, and more
  // may follow; or on one that has just been sent; or on none any more.
  virtual void stay_alert(Waiter /*waiter*/) {}
  virtual void expect_reply() {}
  virtual void expect_no_reply() {}
};

}  // namespace spillway
