#include "pager/process/dumps/dump_hold.h"

#include <sys/wait.h>

#include <cerrno>

#include "container/ptrace_calls.h"
#include "pager/process/tracing/registers.h"

namespace spillway {

bool seize_dying_thread(pid_t thread) {
  return trace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACEEXIT);
}

std::optional<HeldDump> await_dump(pid_t thread, pid_t process) {
  siginfo_t info{};
  while (::waitid(P_PID, thread, &info, WSTOPPED | WEXITED | WNOWAIT | __WALL) < 0 &&
         errno == EINTR) {
  }
  unsigned long status = 0;
  Registers registers{};
  if (info.si_code != CLD_TRAPPED || !trace(PTRACE_GETEVENTMSG, thread, 0, &status) ||
      WCOREDUMP(status) == 0 || !trace(PTRACE_GETREGS, thread, 0, &registers)) {
    return std::nullopt;
  }
  return HeldDump{thread, process, registers.rip, registers.rsp, ::time(nullptr)};
}

}  // namespace spillway
