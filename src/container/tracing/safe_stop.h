#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>

#include "container/procfs.h"
#include "container/tracing/stop_trap.h"

namespace spillway {

// Which calls a stop may cut short.
enum class StopUrgency : uint8_t {
  kPatient,
  kMemoryIsShort,  // Those that take memory without the pager's leave.
  kAtOnce,         // All.
};

// Brings one traced thread to a stop without spoiling the call that it is in.
//
// PTRACE_INTERRUPT acts on a call as a signal does: the call returns what it has done so far, and
// lets go of its file. So a thread is interrupted only if it sleeps where that does no harm. One
// that is in any other call is left to finish it, and a breakpoint stops it as it returns. One that
// runs is stopped in user mode by a timer, unless it is first seen in a call.
//
// For the tracer only. See StopTrap for what that must do when this has been destroyed.
class SafeStop {
 public:
  enum class Verdict : uint8_t {
    kLookAgain,
    kStopsOnReturn,  // It will run no code, and begin no other call.
    kInterrupt,      // That is harmless, if it is done at once.
    kGiveUp,         // It must be interrupted wherever it is.
  };
  static constexpr int kLooksAtASleeper = 3;

  explicit SafeStop(pid_t thread) : thread_(thread) {}

  // Call this until the thread has stopped. The first look is quick at a thread that sleeps.
  Verdict look(StopUrgency urgency);
  bool stops_on_return() const { return stops_on_return_; }
  bool was_seen_running() const { return timer_ != nullptr; }
  bool has_set_a_trap() const { return may_set_traps_.value_or(false); }
  // Of one that stops on return: whether, as a rule, a Remainder could make up for an interruption.
  bool call_can_be_completed() const;
  // Whether that call's descriptor names another file than when the thread was seen in it.
  bool file_was_replaced() const;
  // For a thread that has stopped. If that was at the breakpoint, gives it the registers with which
  // it would have stopped at the end of the call, which a signal or a freezer may have cut short.
  void show_call_if_just_returned() const;

 private:
  Verdict look_at_running();
  bool may_set_traps();
  Verdict set_breakpoint(uintptr_t address);

  pid_t thread_;
  std::optional<TaskStat> at_first_look_;
  std::optional<bool> may_set_traps_;
  std::unique_ptr<StopTrap> timer_;
  std::unique_ptr<CallSample> sample_;
  std::unique_ptr<StopTrap> breakpoint_;
  uintptr_t breakpoint_address_ = 0;
  bool stops_on_return_ = false;
  SleepingCall call_;  // In which it is left.
  Path file_;
};

}  // namespace spillway
