#include "pager/process/tracing/interrupted_call.h"

#include <linux/falloc.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/ucontext.h>

#include <algorithm>
#include <cerrno>

#include "pager/process/memory/memory_view.h"
#include "pager/process/tracing/timed_wait.h"

namespace spillway {
namespace {

bool is_discard(const Registers& call) {
  const auto advice = static_cast<int>(call.rdx);
  return call_number(call) == SYS_madvise &&
         (advice == MADV_DONTNEED || advice == MADV_DONTNEED_LOCKED);
}

// These change nothing when they fail, and at the limit of cgroup v1 they fail at once. Poison is
// how the pager cuts short a call that finds no room.
bool failed_for_want_of_memory(const Registers& call) {
  if (is_discard(call)) {
    return false;  // It takes no memory. ENOMEM says that its range has a hole.
  }
  const long result = call_result(call);
  constexpr std::array kCalls = {SYS_mmap,   SYS_mprotect, SYS_madvise, SYS_clone,
                                 SYS_clone3, SYS_fork,     SYS_vfork,   SYS_read,
                                 SYS_write,  SYS_pread64,  SYS_pwrite64};
  return (result == -ENOMEM && std::ranges::find(kCalls, call_number(call)) != kCalls.end()) ||
         ((result == -EAGAIN || result == -EHWPOISON) && call_number(call) == SYS_madvise);
}

// On a tmpfs it gives back all that it has taken, so one that can never fit would go on for ever.
// The tries are counted in the unused half of the call's number, which a restart carries along.
bool count_another_try_to_allocate(Registers& call) {
  constexpr uint64_t kMostTries = 64;  // The reserve is at least that part of the limit.
  if (call_number(call) != SYS_fallocate || call_result(call) != -ENOMEM ||
      (static_cast<int>(call.rsi) & ~FALLOC_FL_KEEP_SIZE) != 0 ||
      call.orig_rax >> 32 >= kMostTries) {
    return false;
  }
  call.orig_rax += uint64_t{1} << 32;
  return true;
}

}  // namespace

bool restart_if_interrupted(pid_t thread, Registers& stopped) {
  if (!in_system_call(stopped)) {
    return false;
  }
  if (failed_for_want_of_memory(stopped) || count_another_try_to_allocate(stopped)) {
    stopped.rax = kRestartAlways;
    return true;
  }
  // An interrupted close() has closed the descriptor all the same.
  const long result = call_result(stopped);
  if (!means_interrupted(result) || call_number(stopped) == SYS_close) {
    return false;
  }
  mark_if_timed(thread, stopped);
  stopped.rax = result == -EINTR ? kRestartUnlessHandled : result;
  return true;
}

bool is_about_to_restart(pid_t thread, const Registers& call) {
  std::array<std::byte, kSyscallInstructionBytes> next{};
  return call.rax == call.orig_rax &&
         (!peek_memory(thread, call.rip, next) || next == kSyscallInstruction);
}

bool make_count_final(Registers& stopped) {
  if (!in_system_call(stopped) || call_result(stopped) <= 0 || call_number(stopped) == SYS_mremap) {
    return false;
  }
  stopped.orig_rax = -1;
  return true;
}

bool means_interrupted(long result) {
  return result == -EINTR || result == kRestartIfAsked || result == kRestartUnlessHandled ||
         result == kRestartWithTimeLeft;
}

std::optional<uintptr_t> mutex_awaited_by(long call, const std::array<uint64_t, 6>& arguments) {
  switch (call == SYS_futex ? static_cast<int>(arguments[1]) & FUTEX_CMD_MASK : -1) {
    case FUTEX_LOCK_PI:
    case FUTEX_LOCK_PI2:
      return arguments[0];
    case FUTEX_WAIT_REQUEUE_PI:
      return arguments[4];
    default:
      return std::nullopt;
  }
}

std::optional<uintptr_t> mutex_awaited_after_handler(pid_t thread, uintptr_t stack) {
  constexpr size_t kDeepestHandler = 16 * kKiB;
  constexpr uint64_t kUserSegments = 0x002b'0000'0000'0033;
  std::array<uint64_t, kDeepestHandler / sizeof(uint64_t)> words{};
  // It reads as far as it can. The signal's frame has the registers with which the call restarts.
  (void)peek_memory(thread, round_down(stack, sizeof(uint64_t)),
                    std::as_writable_bytes(std::span(words)));
  for (size_t at = 0; at + NGREG <= words.size(); ++at) {
    const auto saved = std::span(words).subspan(at, NGREG);
    const std::array<uint64_t, 6> arguments{saved[REG_RDI], saved[REG_RSI], saved[REG_RDX],
                                            saved[REG_R10], saved[REG_R8]};
    const auto word = mutex_awaited_by(static_cast<long>(saved[REG_RAX]), arguments);
    if (word && saved[REG_CSGSFS] == kUserSegments) {
      return word;
    }
  }
  return std::nullopt;
}

}  // namespace spillway
