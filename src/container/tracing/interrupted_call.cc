#include "container/tracing/interrupted_call.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <future>
#include <thread>
#include <vector>

#include "container/memory/memory_view.h"
#include "container/procfs.h"
#include "container/tracing/timed_wait.h"
#include "os/threads.h"

namespace spillway {
namespace {

constexpr long kRestartUnlessHandled = -514;  // The kernel's ERESTARTNOHAND.
constexpr long kRestartAlways = -513;         // Its ERESTARTNOINTR.
constexpr long kRestartIfAsked = -512;        // Its ERESTARTSYS.
constexpr uint64_t kCodeSegment64 = 0x33;
constexpr unsigned kMemoryDevices = 1;  // The major number of /dev/zero and /dev/urandom.

bool in_system_call(const Registers& registers) {
  return registers.cs == kCodeSegment64 && call_number(registers) >= 0;
}

// To restart a call, the kernel puts its number back where the result goes, and steps back to the
// instruction. A thread can be stopped again just then, and the number is no count of bytes.
bool is_about_to_restart(pid_t thread, const Registers& call) {
  std::array<std::byte, kSyscallInstructionBytes> next{};
  return call.rax == call.orig_rax &&
         (!peek_memory(thread, call.rip, next) || next == kSyscallInstruction);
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

// These change nothing when they fail, and at the limit of cgroup v1 they fail at once.
bool failed_for_want_of_memory(const Registers& call) {
  const auto result = static_cast<long>(call.rax);
  constexpr std::array kCalls = {SYS_mmap,   SYS_mprotect, SYS_madvise, SYS_clone,
                                 SYS_clone3, SYS_fork,     SYS_vfork,   SYS_read,
                                 SYS_write,  SYS_pread64,  SYS_pwrite64};
  return (result == -ENOMEM && std::ranges::find(kCalls, call_number(call)) != kCalls.end()) ||
         (result == -EAGAIN && call_number(call) == SYS_madvise);
}

bool would_have_gone_on(pid_t thread, const Registers& call) {
  const int descriptor = static_cast<int>(call.rdi);
  const auto result = static_cast<long>(call.rax);
  switch (call_number(call)) {
    case SYS_read:
    case SYS_pread64:
    case SYS_readv:
    case SYS_preadv:
      // EFAULT is how a read ends that met the memory limit before the pager had a way in.
      return (result > 0 || result == -EFAULT) && fills_every_read(thread, descriptor);
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendfile:
    case SYS_getrandom:
      return result > 0;
    case SYS_recvfrom:
      return result > 0 && (call.r10 & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL &&
             is_stream_socket(thread, descriptor);
    default:
      return false;
  }
}

// The page may have been evicted while the call slept. Whoever would bring it back may in turn be
// waiting for the tracer, so another thread does the reading, and is not waited for long.
bool read_arguments(pid_t thread, uintptr_t address, std::span<std::byte> into) {
  constexpr std::chrono::milliseconds kPatience(100);
  if (peek_memory(thread, address, into)) {
    return true;
  }
  std::packaged_task<std::vector<std::byte>()> read([thread, address, size = into.size()] {
    std::vector<std::byte> bytes(size);
    return read_memory(thread, address, bytes) ? bytes : std::vector<std::byte>();
  });
  auto outcome = read.get_future();
  start_thread("read-arguments", std::move(read)).detach();
  if (outcome.wait_for(kPatience) != std::future_status::ready) {
    return false;
  }
  const std::vector<std::byte> bytes = outcome.get();
  std::ranges::copy(bytes, into.begin());
  return !bytes.empty();
}

// What is left, after `done` bytes, of the first buffer that is not used up.
Range rest_of_vector(pid_t thread, uintptr_t address, uint64_t count, uint64_t done) {
  std::vector<iovec> buffers(std::min<uint64_t>(count, IOV_MAX));
  if (read_arguments(thread, address, std::as_writable_bytes(std::span(buffers)))) {
    for (const iovec& buffer : buffers) {
      const auto start = reinterpret_cast<uintptr_t>(buffer.iov_base);
      if (done < buffer.iov_len) {
        return {start + done, start + buffer.iov_len};
      }
      done -= buffer.iov_len;
    }
  }
  return {};
}

Range rest_of_buffers(pid_t thread, const Registers& call, uint64_t done) {
  msghdr message{};
  switch (call_number(call)) {
    case SYS_readv:
    case SYS_preadv:
    case SYS_writev:
      return rest_of_vector(thread, call.rsi, call.rdx, done);
    case SYS_sendmsg:
      (void)read_arguments(thread, call.rsi, std::as_writable_bytes(std::span(&message, 1)));
      return rest_of_vector(thread, reinterpret_cast<uintptr_t>(message.msg_iov),
                            message.msg_iovlen, done);
    case SYS_getrandom:
      return {call.rdi + done, call.rdi + call.rsi};
    case SYS_sendfile:
      return {done, call.r10};
    default:
      return {call.rsi + done, call.rsi + call.rdx};
  }
}

}  // namespace

bool restart_if_interrupted(pid_t thread, Registers& stopped) {
  if (!in_system_call(stopped)) {
    return false;
  }
  if (failed_for_want_of_memory(stopped)) {
    stopped.rax = kRestartAlways;
    return true;
  }
  // An interrupted close() has closed the descriptor all the same.
  if (static_cast<long>(stopped.rax) != -EINTR || call_number(stopped) == SYS_close) {
    return false;
  }
  stopped.rax = result_if_timed_out(thread, stopped).value_or(kRestartUnlessHandled);
  return true;
}

bool was_interrupted(const Registers& stopped) {
  const auto result = static_cast<long>(stopped.rax);
  return result == -EINTR || result == kRestartIfAsked;
}

std::optional<Registers> remainder_of_transfer(pid_t thread, const Registers& stopped) {
  if (!in_system_call(stopped) || is_about_to_restart(thread, stopped) ||
      !would_have_gone_on(thread, stopped)) {
    return std::nullopt;
  }
  const uint64_t done = std::max(static_cast<long>(stopped.rax), 0L);
  const Range rest = rest_of_buffers(thread, stopped, done);
  if (rest.end <= rest.start) {
    return std::nullopt;
  }
  Registers call = stopped;
  call.rip -= kSyscallInstructionBytes;
  call.orig_rax = -1;
  const auto transfer_by = [&](int number) {
    call.rax = number;
    call.rsi = rest.start;
    call.rdx = rest.bytes();
  };
  switch (const int number = call_number(stopped)) {
    case SYS_readv:
      transfer_by(SYS_read);
      break;
    case SYS_writev:
      transfer_by(SYS_write);
      break;
    case SYS_pread64:
    case SYS_preadv:
      transfer_by(SYS_pread64);
      call.r10 += done;
      break;
    case SYS_sendmsg:
      transfer_by(SYS_sendto);
      std::tie(call.r10, call.r8, call.r9) = std::tuple(stopped.rdx, 0, 0);
      break;
    case SYS_getrandom:
      std::tie(call.rax, call.rdi, call.rsi) = std::tuple(number, rest.start, rest.bytes());
      break;
    case SYS_sendfile:
      std::tie(call.rax, call.r10) = std::tuple(number, rest.bytes());
      break;
    default:
      transfer_by(number);
  }
  return call;
}

void add_remainder(Registers& stopped, long result) {
  if (result > 0) {
    stopped.rax = std::max(static_cast<long>(stopped.rax), 0L) + result;
  }
}

}  // namespace spillway
