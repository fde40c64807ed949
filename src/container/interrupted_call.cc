#include "container/interrupted_call.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "container/procfs.h"

namespace spillway {
namespace {

constexpr long kRestartUnlessHandled = -514;  // The kernel's ERESTARTNOHAND.
constexpr uint64_t kCodeSegment64 = 0x33;
constexpr uint64_t kSyscallInstructionBytes = 2;
constexpr unsigned kMemoryDevices = 1;  // The major number of /dev/zero and /dev/urandom.

bool in_system_call(const Registers& registers) {
  return registers.cs == kCodeSegment64 && static_cast<long>(registers.orig_rax) >= 0;
}

// A pipe, socket or terminal returns what it has; asking for more would change the answer.
bool fills_every_read(pid_t thread, int descriptor) {
  const auto file = borrow_descriptor(thread, descriptor);
  struct stat status {};
  return file && ::fstat(file->get(), &status) == 0 &&
         ((S_ISREG(status.st_mode) && status.st_size > 0) ||
          (S_ISCHR(status.st_mode) && major(status.st_rdev) == kMemoryDevices));
}

bool is_stream_socket(pid_t thread, int descriptor) {
  const auto socket = borrow_descriptor(thread, descriptor);
  int type = 0;
  socklen_t size = sizeof type;
  return socket && ::getsockopt(socket->get(), SOL_SOCKET, SO_TYPE, &type, &size) == 0 &&
         type == SOCK_STREAM;
}

bool would_have_gone_on(pid_t thread, const Registers& call) {
  const int descriptor = static_cast<int>(call.rdi);
  const auto result = static_cast<long>(call.rax);
  const bool partial = result > 0 && call.rax < call.rdx;
  switch (call.orig_rax) {
    case SYS_read:
    case SYS_pread64:
      // EFAULT is how a read ends that met the memory limit before the pager had a way in.
      return (partial || result == -EFAULT) && fills_every_read(thread, descriptor);
    case SYS_write:
    case SYS_sendto:
      return partial;
    case SYS_recvfrom:
      return partial && (call.r10 & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL &&
             is_stream_socket(thread, descriptor);
    default:
      return false;
  }
}

}  // namespace

bool restart_if_interrupted(Registers& stopped) {
  // An interrupted close() has closed the descriptor all the same.
  if (!in_system_call(stopped) || static_cast<long>(stopped.rax) != -EINTR ||
      stopped.orig_rax == SYS_close) {
    return false;
  }
  stopped.rax = kRestartUnlessHandled;
  return true;
}

std::optional<Registers> remainder_of_transfer(pid_t thread, const Registers& stopped) {
  if (!in_system_call(stopped) || !would_have_gone_on(thread, stopped)) {
    return std::nullopt;
  }
  const uint64_t done = std::max(static_cast<long>(stopped.rax), 0L);
  Registers call = stopped;
  call.rip -= kSyscallInstructionBytes;
  call.rax = stopped.orig_rax;
  call.orig_rax = -1;
  call.rsi += done;
  call.rdx -= done;
  if (stopped.orig_rax == SYS_pread64) {
    call.r10 += done;
  }
  return call;
}

void add_remainder(Registers& stopped, long result) {
  if (result > 0) {
    stopped.rax = std::max(static_cast<long>(stopped.rax), 0L) + result;
  }
}

}  // namespace spillway
