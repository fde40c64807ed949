#pragma once

#include "pager/spaces/process_handle.h"

// These get a helper to run that a tracer holds, without that tracer's knowledge. Hold no lock.
namespace spillway::pager {

// Zero if it has none.
pid_t tracer_of(const Helper& helper);

// A leak checker stops every thread from a process that shares their memory, and then reads all of
// that, for which nothing could make room. Returns whether such a tracer has been made to let go.
bool free_from_sharer(const ProcessHandle& process, const Helper& helper);

// The last resort, for a debugger that may be waiting for what only the helper can give. The
// debugger stands still for as long as this exists, and the helper runs.
//
// gdb cannot go on once it has lost a thread, so the helper is then stopped again as it was. That
// cannot be done for a tracer that has used PTRACE_SEIZE, as strace does, nor while a SIGSTOP is
// pending for the helper. Such a tracer loses it for good.
class DebuggerPause {
 public:
  // Null if the helper does not run. A debugger outside the container is left alone.
  static std::unique_ptr<DebuggerPause> begin(const ProcessHandle& process);
  ~DebuggerPause();

  pid_t debugger() const { return debugger_; }

 private:
  DebuggerPause(std::shared_ptr<const InjectedContext> injected, pid_t debugger,
                Tracer::PtraceStop stop)
      : injected_(std::move(injected)), debugger_(debugger), stop_(std::move(stop)) {}

  Status let_helper_run(pid_t process, Tracee& debugger);

  const std::shared_ptr<const InjectedContext> injected_;
  const pid_t debugger_;
  const Tracer::PtraceStop stop_;
  bool must_stop_helper_ = false;
  bool stop_was_collected_ = false;
};

}  // namespace spillway::pager
