#include "container/interrupted_call.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/time.h>

#include "base/bytes.h"
#include "base/clock.h"
#include "container/memory_view.h"
#include "container/procfs.h"

namespace spillway {
namespace {

constexpr long kRestartUnlessHandled = -514;  // The kernel's ERESTARTNOHAND.
constexpr uint64_t kCodeSegment64 = 0x33;
constexpr uint64_t kSyscallInstructionBytes = 2;
constexpr unsigned kMemoryDevices = 1;  // The major number of /dev/zero and /dev/urandom.

// The kernel takes a call's number from the lower half of its register, and keeps the upper half
// through every restart. So that is where a call remembers when it was first interrupted.
constexpr int kStampShift = 32;
constexpr uint64_t kStampMask = (uint64_t{1} << 31) - 1;

int number_of(const Registers& call) {
  return static_cast<int>(call.orig_rax);
}

// Odd, since zero means that there is none.
uint64_t stamp_now() {
  return (monotonic_now().time_since_epoch() / 1ms & kStampMask) | 1;
}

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
  switch (number_of(call)) {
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

std::optional<Duration> timespec_at(pid_t thread, uintptr_t address) {
  timespec time{};
  if (!peek_memory(thread, address, mutable_bytes_of(time)) || time.tv_sec > INT32_MAX) {
    return std::nullopt;
  }
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

std::optional<Duration> receive_timeout(pid_t thread, int descriptor) {
  const auto socket = borrow_descriptor(thread, descriptor);
  timeval time{};
  socklen_t size = sizeof time;
  if (!socket || ::getsockopt(socket->get(), SOL_SOCKET, SO_RCVTIMEO, &time, &size) < 0 ||
      !timerisset(&time) || time.tv_sec > INT32_MAX) {
    return std::nullopt;
  }
  return time.tv_sec * 1s + time.tv_usec * 1us;
}

struct Timeout {
  std::optional<Duration> length;
  long result = -EAGAIN;
};

// Of the waits that a restart begins afresh. The kernel resumes the others where they left off.
Timeout timeout_of(pid_t thread, const Registers& call) {
  switch (number_of(call)) {
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return static_cast<int>(call.r10) < 0 ? Timeout{}
                                            : Timeout{static_cast<int>(call.r10) * 1ms, 0};
    case SYS_epoll_pwait2:
      return {timespec_at(thread, call.r10), 0};
    case SYS_io_getevents:
      return {timespec_at(thread, call.r8), 0};
    case SYS_semtimedop:
      return {timespec_at(thread, call.r10)};
    case SYS_rt_sigtimedwait:
      return {timespec_at(thread, call.rdx)};
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_accept:
    case SYS_accept4:
      return {receive_timeout(thread, static_cast<int>(call.rdi))};
    default:
      return {};
  }
}

}  // namespace

bool restart_if_interrupted(pid_t thread, Registers& stopped) {
  // An interrupted close() has closed the descriptor all the same.
  if (!in_system_call(stopped) || static_cast<long>(stopped.rax) != -EINTR ||
      number_of(stopped) == SYS_close) {
    return false;
  }
  stopped.rax = kRestartUnlessHandled;
  if (const Timeout timeout = timeout_of(thread, stopped); timeout.length) {
    const uint64_t stamp = stopped.orig_rax >> kStampShift;
    if (stamp == 0) {
      stopped.orig_rax |= stamp_now() << kStampShift;
    } else if (static_cast<int64_t>((stamp_now() - stamp) & kStampMask) * 1ms >
               *timeout.length + 1ms) {
      stopped.rax = timeout.result;
    }
  }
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
  if (number_of(stopped) == SYS_pread64) {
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
