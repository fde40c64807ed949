#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>

#include "base/clock.h"
#include "os/fd.h"

struct perf_event_mmap_page;

namespace spillway {

// A perf event that stops a traced thread in user mode, and so disturbs no system call. It sends
// SIGSTOP, which no thread can block. The tracer must keep that from being delivered, and so must
// not let go while it is pending. None is sent once this has been destroyed. For the tracer only.
class StopTrap {
 public:
  // These two give null if the host has no such event, the thread no free debug register, or the
  // pager few descriptors. The first stops the thread before it runs that instruction, the second
  // at the next tick of a fast timer that finds it in user mode.
  static std::unique_ptr<StopTrap> at(pid_t thread, uintptr_t instruction);
  static std::unique_ptr<StopTrap> in_user_mode(pid_t thread);

  // Whether the signal for which the thread has stopped is a trap's.
  static bool has_stopped(pid_t thread);

  // The host's first perf event for a thread takes some 20 ms to open. While this one is open, no
  // trap is the first.
  static Fd keep_ready();

  StopTrap(const StopTrap&) = delete;
  ~StopTrap();

  // For one made by in_user_mode(): how long the thread has had a processor since.
  Duration time_run() const;

 private:
  explicit StopTrap(Fd event);
  static std::unique_ptr<StopTrap> set(pid_t thread, Fd event);

  Fd event_;
};

// One look at a thread that is running, of which /proc tells nothing. It is taken when the thread
// has run for a moment more.
class CallSample {
 public:
  // Null if the host does not allow it.
  static std::unique_ptr<CallSample> request(pid_t thread);

  CallSample(const CallSample&) = delete;
  ~CallSample();

  bool is_taken() const;
  // Where the system call that the thread was in returns to. Zero if it was in none.
  uintptr_t return_address() const;

 private:
  explicit CallSample(const perf_event_mmap_page* ring) : ring_(ring) {}

  const perf_event_mmap_page* ring_;
};

}  // namespace spillway
