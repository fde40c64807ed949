#include "container/ptrace_calls.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "container/procfs.h"

namespace spillway {
namespace {

constexpr int kOurs = __WALL | __WNOTHREAD | WNOHANG;

}  // namespace

bool is_our_tracee(pid_t thread) {
  siginfo_t info{};
  return ::waitid(P_PID, thread, &info, WSTOPPED | WEXITED | WNOWAIT | kOurs) == 0;
}

bool interrupt_running(pid_t thread) {
  return thread_stat(thread).value_or(TaskStat{}).is_dying() || trace(PTRACE_INTERRUPT, thread);
}

Stop poll_stop(pid_t thread) {
  siginfo_t info{};
  if (::waitid(P_PID, thread, &info, WSTOPPED | WEXITED | WNOWAIT | kOurs) < 0) {
    return {Stop::kGone};
  }
  if (info.si_pid == 0) {
    return {};
  }
  if (info.si_code != CLD_TRAPPED) {
    // A process's status is its parent's to collect; any other thread's is ours.
    if (threads_of(thread).size() > 1) {
      ::waitid(P_PID, thread, &info, WEXITED | kOurs);
    }
    return {Stop::kGone};
  }
  const int status = info.si_status;
  ::waitid(P_PID, thread, &info, WSTOPPED | kOurs);
  switch (status >> 8) {
    case PTRACE_EVENT_STOP:
      return {Stop::kTrap};
    case PTRACE_EVENT_CLONE:
      return {Stop::kClone};
    case PTRACE_EVENT_EXEC:
      return {Stop::kExec};
    default:
      return status == (SIGTRAP | 0x80) ? Stop{Stop::kSystemCall} : Stop{Stop::kSignal, status};
  }
}

bool has_exited(pid_t thread) {
  const auto stat = thread_stat(thread);
  return !stat || stat->exited();
}

// Polls, because the first thread of a process reports its death only after all the others.
Stop await_stop(pid_t thread) {
  for (Duration pause = 10us; true; pause = std::min<Duration>(pause * 5 / 4, 2ms)) {
    const Stop stop = poll_stop(thread);
    if (stop.kind == Stop::kExec) {  // The thread that was meant has died, and another has its id.
      trace(PTRACE_DETACH, thread);
      return {Stop::kGone};
    }
    if (stop.kind != Stop::kNone) {
      return stop;
    }
    if (pause > 1ms && has_exited(thread)) {
      return {Stop::kGone};
    }
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace spillway
