#include "os/pidfd.h"

#include <poll.h>
#include <sys/stat.h>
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

// Since Linux 6.9, each process's pidfds have an inode of their own.
Result<uint64_t> serial_number_of(pid_t pid) {
  const Fd pidfd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!pidfd && (errno == EINVAL || errno == ENOENT)) {
    errno = ESRCH;  // The id is a later thread's.
  }
  struct stat file {};
  if (!pidfd || ::fstat(pidfd.get(), &file) != 0) {
    return errno_failure("open process {}", pid);
  }
  return file.st_ino;
}

bool await_exit(const Fd& pidfd, Duration patience) {
  pollfd exited = {.fd = pidfd.get(), .events = POLLIN};
  return ::poll(&exited, 1, std::max(static_cast<int>(patience / 1ms), 0)) == 1;
}

Status send_signal(const Fd& pidfd, int signal) {
  if (::syscall(SYS_pidfd_send_signal, pidfd.get(), signal, nullptr, 0) != 0) {
    return errno_failure("send signal {}", signal);
  }
  return {};
}

}  // namespace spillway
