#pragma once

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

// ptrace and waitid, for the thread that is the tracer.
namespace spillway {

// A thread that calls exec takes over the first thread's id. With the second option, the kernel
// refuses every request for that id until the exec has been reported.
constexpr long kStopOptions = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEEXEC;

template <typename A = long, typename D = long>
bool trace(int request, pid_t thread, A address = 0, D data = 0) {
  return ::syscall(SYS_ptrace, request, thread, address, data) == 0;
}

bool is_our_tracee(pid_t thread);

// PTRACE_INTERRUPT for a thread that may be running. One that is dying is left to do that, since
// the kernel would give up on its core dump.
bool interrupt_running(pid_t thread);

struct Stop {
  enum Kind : uint8_t { kNone, kGone, kTrap, kSystemCall, kClone, kExec, kSignal };
  Kind kind = kNone;
  int signal = 0;
};

// Collects the thread's stop, if it has one to report. Does not wait.
Stop poll_stop(pid_t thread);
Stop await_stop(pid_t thread);
bool has_exited(pid_t thread);

}  // namespace spillway
