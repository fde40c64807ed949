#include "os/pidfd.h"

#include <sys/syscall.h>

#include <csignal>

namespace spillway {

Result<Fd> open_pidfd(pid_t pid) {
  Fd pidfd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!pidfd) {
    return errno_failure("open process {}", pid);
  }
  return pidfd;
}

Status send_signal(const Fd& pidfd, int signal) {
  if (::syscall(SYS_pidfd_send_signal, pidfd.get(), signal, nullptr, 0) != 0) {
    return errno_failure("send signal {}", signal);
  }
  return {};
}

Status resume(const Fd& pidfd) {
  siginfo_t info{};
  info.si_signo = SIGCONT;
  info.si_code = SI_QUEUE;
  if (::syscall(SYS_pidfd_send_signal, pidfd.get(), SIGCONT, &info, 0) < 0) {
    return errno_failure("resume a process");
  }
  return {};
}

}  // namespace spillway
