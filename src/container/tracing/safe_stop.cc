#include "container/tracing/safe_stop.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "base/size.h"
#include "container/tracing/ptrace_calls.h"
#include "container/tracing/registers.h"

namespace spillway {
namespace {

// Both are the thread's own time on a processor.
constexpr Duration kSampleAfter = 100us;
constexpr Duration kGiveUpAfter = 50ms;

constexpr uint64_t kNegligibleFaults = 64;
constexpr uint64_t kHugePageBytes = 2 * kMiB;

// These can return half done, or wait on a file that their descriptor need no longer name. None
// changes the memory's layout, so nobody needs to know in which of them a thread has stopped.
bool is_spoilt_by_a_stop(long call) {
  // clang-format off
  constexpr std::array kCalls = {
      SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2,
      SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2,
      SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg, SYS_sendto, SYS_sendmsg, SYS_sendmmsg,
      SYS_accept, SYS_accept4, SYS_connect,
      SYS_sendfile, SYS_splice, SYS_tee, SYS_copy_file_range, SYS_getrandom,
      SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2,
      SYS_io_uring_enter, SYS_io_getevents, SYS_io_pgetevents,
      SYS_mq_timedsend, SYS_mq_timedreceive, SYS_fcntl, SYS_flock};
  // clang-format on
  return std::ranges::count(kCalls, call) > 0;
}

// Faults that have waited for the pager are not among these.
bool has_taken_memory(const TaskStat& before, const TaskStat& now) {
  const uint64_t faults = now.page_faults - before.page_faults;
  return faults > kNegligibleFaults ||
         (faults > 0 && now.resident_bytes > before.resident_bytes + kHugePageBytes / 2);
}

// By its name, which unlike its status can be had without asking a file system.
Path file_of(pid_t thread, const SleepingCall& call) {
  const bool is_third = call.number == SYS_splice || call.number == SYS_copy_file_range;
  const auto descriptor = static_cast<int>(call.arguments[is_third ? 2 : 0]);
  std::error_code ignored;
  return std::filesystem::read_symlink(proc_path(thread, fmt::format("fd/{}", descriptor)),
                                       ignored);
}

}  // namespace

SafeStop::Verdict SafeStop::look(StopUrgency urgency) {
  if (urgency == StopUrgency::kAtOnce) {
    return Verdict::kGiveUp;
  }
  if (stops_on_return_ && urgency == StopUrgency::kPatient) {
    return Verdict::kStopsOnReturn;
  }
  const bool is_first_look = !at_first_look_;
  const auto stat = thread_stat(thread_);
  // A worker of the kernel's never returns to user mode, nor need a thread that runs a guest.
  if (!stat || stat->is_dying() || stat->exited() || stat->is_worker() || stat->guest_ticks > 0) {
    return Verdict::kGiveUp;
  }
  at_first_look_ = at_first_look_.value_or(*stat);
  if (urgency == StopUrgency::kMemoryIsShort && has_taken_memory(*at_first_look_, *stat)) {
    return Verdict::kGiveUp;
  }
  if (stops_on_return_) {
    return Verdict::kStopsOnReturn;
  }
  // For one that is still on a run queue, and so has no wait channel, the answer can take a tick.
  const bool may_run = stat->state == 'R' || (is_first_look && wait_channel(thread_) == "0");
  const auto call = may_run ? std::nullopt : sleeping_call(thread_);
  if (!call) {
    return look_at_running();
  }
  if (!is_spoilt_by_a_stop(call->number)) {
    return Verdict::kInterrupt;
  }
  // Only a look that comes after the breakpoint shows that the thread has not slipped past it.
  if (breakpoint_ && breakpoint_address_ == call->return_address) {
    stops_on_return_ = true;
    timer_.reset();
    sample_.reset();
    call_ = *call;
    file_ = file_of(thread_, call_);
    return Verdict::kStopsOnReturn;
  }
  // A breakpoint takes a while to set, and other threads may be running.
  return is_first_look ? Verdict::kLookAgain : set_breakpoint(call->return_address);
}

// The timer seldom finds a thread that is nearly always in some call. A sample shows where that
// returns to, though not which call it is.
SafeStop::Verdict SafeStop::look_at_running() {
  if (!timer_) {
    timer_ = may_set_traps() ? StopTrap::in_user_mode(thread_) : nullptr;
    return timer_ ? Verdict::kLookAgain : Verdict::kGiveUp;
  }
  const Duration time_run = timer_->time_run();
  // With a signal pending, it spins for as long as its call waits for a page.
  if (time_run > kGiveUpAfter || (time_run > kSampleAfter && has_pending_signal(thread_))) {
    return Verdict::kGiveUp;
  }
  if (!sample_ && time_run > kSampleAfter) {
    sample_ = CallSample::request(thread_);
  } else if (sample_ && sample_->is_taken()) {
    const uintptr_t address = std::exchange(sample_, nullptr)->return_address();
    return address == 0 ? Verdict::kLookAgain : set_breakpoint(address);
  }
  return Verdict::kLookAgain;
}

// A trap's SIGSTOP would discard a SIGCONT that the program has yet to take. One that comes later
// stops a traced thread by itself.
bool SafeStop::may_set_traps() {
  if (!may_set_traps_) {
    may_set_traps_ = !is_pending_for_process(thread_, SIGCONT);
  }
  return *may_set_traps_;
}

SafeStop::Verdict SafeStop::set_breakpoint(uintptr_t address) {
  if (std::exchange(breakpoint_address_, address) != address) {
    breakpoint_.reset();
    breakpoint_ = may_set_traps() ? StopTrap::at(thread_, address) : nullptr;
  }
  return breakpoint_ ? Verdict::kLookAgain : Verdict::kGiveUp;
}

bool SafeStop::call_can_be_completed() const {
  return call_.number != SYS_recvmmsg && call_.number != SYS_io_uring_enter;
}

bool SafeStop::file_was_replaced() const {
  return stops_on_return_ && file_of(thread_, call_) != file_;
}

void SafeStop::show_call_if_just_returned() const {
  if (Registers now{}; stops_on_return_ && trace(PTRACE_GETREGS, thread_, 0, &now) &&
                       call_number(now) < 0 && now.rip == call_.return_address) {
    now.orig_rax = call_.number;
    trace(PTRACE_SETREGS, thread_, 0, &now);
  }
}

}  // namespace spillway
