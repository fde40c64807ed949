#include "pager/process/tracing/timed_wait.h"

#include <linux/io_uring.h>
#include <poll.h>
#include <sys/syscall.h>

#include "base/clock.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/tracing/open_file.h"

namespace spillway {
namespace {

using std::chrono::milliseconds;

std::optional<Timeout> timeout_in_memory(pid_t thread, uintptr_t address, long result) {
  timespec time{};
  if (!peek_memory(thread, address, std::as_writable_bytes(std::span(&time, 1))) ||
      time.tv_sec > INT32_MAX) {
    return std::nullopt;
  }
  return Timeout{std::chrono::ceil<milliseconds>(time.tv_sec * 1s + time.tv_nsec * 1ns), result};
}

std::optional<Timeout> timeout_of_file(pid_t thread, uint64_t descriptor,
                                       OpenFile::Direction direction) {
  const auto file = OpenFile::of(thread, descriptor);
  const auto after = file ? file->timeout(direction) : std::nullopt;
  return after ? std::optional(Timeout{*after, file->is_socket() ? -EAGAIN : 0}) : std::nullopt;
}

std::optional<Timeout> timeout_of_connect(pid_t thread, uint64_t descriptor) {
  const auto socket = OpenFile::of(thread, descriptor);
  const auto after = socket ? socket->timeout(OpenFile::Direction::kWrite) : std::nullopt;
  return after ? std::optional(Timeout{*after, socket->is_unix_socket() ? -EAGAIN : -EINPROGRESS})
               : std::nullopt;
}

// Such a call can wait for its pipe too, and that has no timeout.
std::optional<Timeout> timeout_of_splice(pid_t thread, uint64_t from, uint64_t to) {
  const auto source = OpenFile::of(thread, from);
  const auto target = OpenFile::of(thread, to);
  if (!source || !target || (source->is_pipe() && !source->has_bytes_to_read()) ||
      (target->is_pipe() && (target->events() & POLLOUT) == 0)) {
    return std::nullopt;
  }
  return target->is_socket() ? timeout_of_file(thread, to, OpenFile::Direction::kWrite)
                             : timeout_of_file(thread, from, OpenFile::Direction::kRead);
}

std::optional<Timeout> timeout_of_ring(pid_t thread, const Registers& call) {
  constexpr uint64_t kAbsoluteOrRegistered = 3U << 5;
  io_uring_getevents_arg wait{};
  if ((call.r10 & (IORING_ENTER_EXT_ARG | kAbsoluteOrRegistered)) != IORING_ENTER_EXT_ARG ||
      !peek_memory(thread, call.r8, std::as_writable_bytes(std::span(&wait, 1)))) {
    return std::nullopt;
  }
  return timeout_in_memory(thread, wait.ts, -ETIME);
}

uint32_t mark_for_now() {
  return static_cast<uint32_t>(monotonic_now().time_since_epoch() / 1ms);
}

}  // namespace

std::optional<Timeout> timeout_of(pid_t thread, const Registers& call) {
  switch (call_number(call)) {
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      if (const milliseconds after(static_cast<int>(call.r10)); after >= 0ms) {
        return Timeout{after, 0};
      }
      return std::nullopt;
    case SYS_epoll_pwait2:
      return timeout_in_memory(thread, call.r10, 0);
    case SYS_io_getevents:
    case SYS_io_pgetevents:
      return timeout_in_memory(thread, call.r8, 0);
    case SYS_io_uring_enter:
      return timeout_of_ring(thread, call);
    case SYS_rt_sigtimedwait:
      return timeout_in_memory(thread, call.rdx, -EAGAIN);
    case SYS_semtimedop:
      return timeout_in_memory(thread, call.r10, -EAGAIN);
    case SYS_read:
    case SYS_readv:
    case SYS_preadv2:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_accept:
    case SYS_accept4:
      return timeout_of_file(thread, call.rdi, OpenFile::Direction::kRead);
    case SYS_write:
    case SYS_writev:
    case SYS_pwritev2:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return timeout_of_file(thread, call.rdi, OpenFile::Direction::kWrite);
    case SYS_connect:
      return timeout_of_connect(thread, call.rdi);
    case SYS_sendfile:
      return timeout_of_splice(thread, call.rsi, call.rdi);
    case SYS_splice:
      return timeout_of_splice(thread, call.rdi, call.rdx);
    default:
      return std::nullopt;
  }
}

// The mark is the time, in the unused half of the call's number. A restart carries that along, the
// result overwrites it, and so the next call, however alike, starts without one.
void mark_if_timed(pid_t thread, Registers& interrupted) {
  if (interrupted.orig_rax >> 32 == 0 && timeout_of(thread, interrupted)) {
    interrupted.orig_rax |= uint64_t{mark_for_now()} << 32;
  }
}

bool has_outlasted_timeout(pid_t thread, const Registers& interrupted) {
  const auto mark = static_cast<uint32_t>(interrupted.orig_rax >> 32);
  const auto timeout = mark == 0 ? std::nullopt : timeout_of(thread, interrupted);
  return timeout && milliseconds(mark_for_now() - mark) > timeout->after;
}

bool is_splice_with_ready_socket(pid_t thread, const Registers& call) {
  const auto is_ready = [&](uint64_t descriptor, int event) {
    const auto file = OpenFile::of(thread, descriptor);
    return file && file->is_socket() && (file->events() & event) != 0;
  };
  switch (call_number(call)) {
    case SYS_sendfile:
      return is_ready(call.rsi, POLLIN) || is_ready(call.rdi, POLLOUT);
    case SYS_splice:
      return is_ready(call.rdi, POLLIN) || is_ready(call.rdx, POLLOUT);
    default:
      return false;
  }
}

}  // namespace spillway
