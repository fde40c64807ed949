#include "container/tracing/stop_trap.h"

#include <asm/perf_regs.h>
#include <fcntl.h>
#include <linux/hw_breakpoint.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <atomic>
#include <csignal>
#include <cstring>

#include "base/size.h"
#include "container/tracing/ptrace_calls.h"
#include "os/descriptors.h"

namespace spillway {
namespace {

// A tick can take a virtual machine some microseconds, and must leave the thread time to run.
constexpr uint64_t kNanosecondsPerTick = 50'000;
constexpr int64_t kDescriptorsPerTrap = 8;
constexpr size_t kRingBytes = 2 * kPageSize;

std::atomic<int64_t> traps = 0;

Fd open_disabled(perf_event_attr event, pid_t thread) {
  event.size = sizeof event;
  event.disabled = 1;
  event.remove_on_exec = 1;
  return Fd(static_cast<int>(
      ::syscall(SYS_perf_event_open, &event, thread, -1, -1, PERF_FLAG_FD_CLOEXEC)));
}

perf_event_attr timer() {
  perf_event_attr event{.type = PERF_TYPE_SOFTWARE, .config = PERF_COUNT_SW_CPU_CLOCK};
  event.sample_period = kNanosecondsPerTick;
  return event;
}

bool enable_once(const Fd& event) {
  return ::ioctl(event.get(), PERF_EVENT_IOC_REFRESH, 1) == 0;
}

// With PREEMPT_RT, a thread of the kernel's sends the signal, and the tracee runs on meanwhile.
bool signals_come_at_once() {
  static const bool kAtOnce = ::access("/sys/kernel/realtime", F_OK) < 0;
  return kAtOnce;
}

perf_event_attr breakpoint(uintptr_t instruction) {
  perf_event_attr event{.type = PERF_TYPE_BREAKPOINT};
  event.bp_type = HW_BREAKPOINT_X;
  event.bp_addr = instruction;
  event.bp_len = sizeof(long);
  event.sample_period = 1;
  event.exclude_kernel = 1;
  return event;
}

// A hypervisor can accept a breakpoint and never act on it.
bool breakpoints_work() {
  static const bool kWork = [] {
    void (*const volatile target)() = [] {};
    const Fd event = open_disabled(breakpoint(reinterpret_cast<uintptr_t>(target)), 0);
    uint64_t hits = 0;
    if (enable_once(event)) {
      target();
      (void)!::read(event.get(), &hits, sizeof hits);
    }
    return hits > 0;
  }();
  return kWork;
}

}  // namespace

StopTrap::StopTrap(Fd event) : event_(std::move(event)) {
  ++traps;
}

// Closing is not enough, since a child of ours may have a copy of the descriptor.
StopTrap::~StopTrap() {
  ::fcntl(event_.get(), F_SETFL, 0);
  --traps;
}

std::unique_ptr<StopTrap> StopTrap::set(pid_t thread, Fd event) {
  const f_owner_ex owner{F_OWNER_TID, thread};
  const bool is_set =
      event && signals_come_at_once() && traps < descriptor_limit() / kDescriptorsPerTrap &&
      ::fcntl(event.get(), F_SETOWN_EX, &owner) == 0 &&
      ::fcntl(event.get(), F_SETSIG, SIGSTOP) == 0 && ::fcntl(event.get(), F_SETFL, O_ASYNC) == 0 &&
      is_our_tracee(thread) && enable_once(event);
  return std::unique_ptr<StopTrap>(is_set ? new StopTrap(std::move(event)) : nullptr);
}

std::unique_ptr<StopTrap> StopTrap::at(pid_t thread, uintptr_t instruction) {
  return breakpoints_work() ? set(thread, open_disabled(breakpoint(instruction), thread)) : nullptr;
}

std::unique_ptr<StopTrap> StopTrap::in_user_mode(pid_t thread) {
  perf_event_attr event = timer();
  event.exclude_kernel = 1;
  return set(thread, open_disabled(event, thread));
}

// No other sender of SIGSTOP can give it these codes.
bool StopTrap::has_stopped(pid_t thread) {
  siginfo_t info{};
  return trace(PTRACE_GETSIGINFO, thread, 0, &info) && info.si_signo == SIGSTOP &&
         (info.si_code == POLL_IN || info.si_code == POLL_HUP);
}

Fd StopTrap::keep_ready() {
  Fd first = open_disabled({.type = PERF_TYPE_SOFTWARE, .config = PERF_COUNT_SW_DUMMY}, 0);
  breakpoints_work();
  return first;
}

Duration StopTrap::time_run() const {
  uint64_t nanoseconds = 0;
  (void)!::read(event_.get(), &nanoseconds, sizeof nanoseconds);
  return std::chrono::nanoseconds(nanoseconds);
}

// The mapping keeps the event open.
std::unique_ptr<CallSample> CallSample::request(pid_t thread) {
  perf_event_attr sampler = timer();
  sampler.sample_type = PERF_SAMPLE_REGS_USER;
  sampler.sample_regs_user = 1 << PERF_REG_X86_AX | 1 << PERF_REG_X86_CX | 1 << PERF_REG_X86_IP;
  const Fd event = open_disabled(sampler, thread);
  void* const ring = ::mmap(nullptr, kRingBytes, PROT_READ, MAP_SHARED, event.get(), 0);
  if (ring == MAP_FAILED) {
    return nullptr;
  }
  std::unique_ptr<CallSample> sample(new CallSample(static_cast<perf_event_mmap_page*>(ring)));
  return enable_once(event) ? std::move(sample) : nullptr;
}

CallSample::~CallSample() {
  ::munmap(const_cast<perf_event_mmap_page*>(ring_), kRingBytes);
}

bool CallSample::is_taken() const {
  return __atomic_load_n(&ring_->data_head, __ATOMIC_ACQUIRE) != 0;
}

// The `syscall` instruction copies that address to rcx, and the result is ENOSYS until there is
// one.
uintptr_t CallSample::return_address() const {
  struct {
    perf_event_header header;
    uint64_t abi;
    int64_t rax;
    uint64_t rcx;
    uint64_t rip;
  } taken{};
  std::memcpy(&taken, reinterpret_cast<const std::byte*>(ring_) + kPageSize, sizeof taken);
  const bool is_whole =
      taken.header.type == PERF_RECORD_SAMPLE && taken.header.size == sizeof taken;
  return is_whole && taken.rax == -ENOSYS && taken.rcx == taken.rip ? taken.rip : 0;
}

}  // namespace spillway
