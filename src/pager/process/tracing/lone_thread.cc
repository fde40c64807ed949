// The functions of traced_threads.h that trace one thread, without a TracedThreads.

#include "container/ptrace_calls.h"
#include "pager/process/tracing/traced_threads.h"

namespace spillway {
namespace {

void stop_and_detach(pid_t thread) {
  trace(PTRACE_INTERRUPT, thread);
  trace(PTRACE_DETACH, thread, 0, static_cast<long>(await_stop(thread).signal));
}

Status seize_that_very(const ThreadHandle& thread) {
  if (thread.lives()) {
    if (!trace(PTRACE_SEIZE, thread.id(), 0, kStopOptions)) {
      return errno_failure("trace thread {}", thread.id());
    }
    if (thread.lives()) {
      return {};
    }
    stop_and_detach(thread.id());
  }
  return Error{ESRCH, fmt::format("thread {} has exited", thread.id())};
}

}  // namespace

void run_despite_stop(const ThreadHandle& handle, const std::function<bool()>& done) {
  const pid_t thread = handle.id();
  if (!seize_that_very(handle)) {
    return;
  }
  Stop stop;
  while (stop.kind != Stop::kGone && !done()) {
    stop = poll_stop(thread);
    if (stop.kind != Stop::kNone) {
      trace(PTRACE_CONT, thread, 0, static_cast<long>(stop.signal));
    }
  }
  stop_and_detach(thread);  // It goes back to being stopped.
}

Status with_thread_stopped(const ThreadHandle& thread, const std::function<Status()>& job) {
  TRY(seize_that_very(thread));
  trace(PTRACE_INTERRUPT, thread.id());
  for (Stop stop; (stop = await_stop(thread.id())).kind == Stop::kSignal;) {  // Only SIGSTOP.
    trace(PTRACE_INTERRUPT, thread.id());
    trace(PTRACE_CONT, thread.id(), 0, static_cast<long>(stop.signal));
  }
  Status done = job();
  if (!trace(PTRACE_DETACH, thread.id())) {
    await_stop(thread.id());  // It has been killed, and is ours to reap.
  }
  return done;
}

}  // namespace spillway
