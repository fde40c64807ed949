#include "pager/process/tracing/tracee.h"

#include <linux/audit.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "container/ptrace_calls.h"
#include "pager/process/memory/memory_view.h"

namespace spillway {
namespace {

constexpr long kTraceeOptions = kStopOptions | PTRACE_O_EXITKILL | PTRACE_O_TRACECLONE;
constexpr long kMaxErrno = 4095;
// Debian 12's headers predate these.
constexpr int kSetDispatch = 0x4210;
constexpr int kGetDispatch = 0x4211;
constexpr uint64_t kDispatchInsideRange = 2;

uintptr_t rseq_area_of(pid_t stopped_thread) {
  __ptrace_rseq_configuration area{};
  trace(PTRACE_GET_RSEQ_CONFIGURATION, stopped_thread, sizeof area, &area);
  return area.rseq_abi_pointer;
}

// Searches the mappings that `is_wanted` picks, for a bounded number of pages.
Result<uintptr_t> find_syscall_in(pid_t thread, const MemoryView& view, const auto& is_wanted) {
  constexpr std::string_view kSyscall = "\x0f\x05";
  int pages_left = 1024;
  std::string page(kPageSize, '\0');
  for (auto mapping = view.mapping_from(0); mapping;
       mapping = view.mapping_from(mapping->range.end)) {
    for (uintptr_t at = mapping->range.start;
         is_wanted(*mapping) && at < mapping->range.end && pages_left-- > 0; at += kPageSize) {
      TRY(read_memory(thread, at, std::as_writable_bytes(std::span(page))));
      if (const size_t offset = page.find(kSyscall); offset != std::string::npos) {
        return at + offset;
      }
    }
  }
  return failure("it is not an x86-64 process with a vDSO, or with a system call in its code");
}

}  // namespace

// The vDSO is small and cannot be paged out. But Valgrind, for one, unmaps it.
Result<uintptr_t> find_syscall_instruction(pid_t thread) {
  TRY_ASSIGN(const MemoryView view, MemoryView::open(thread));
  Result<uintptr_t> found = find_syscall_in(thread, view, std::mem_fn(&Mapping::vdso));
  if (Registers now{}; found || found.error().code != 0 ||
                       !trace(PTRACE_GETREGS, thread, 0, &now) || now.cs != kCodeSegment64) {
    return found;
  }
  return find_syscall_in(thread, view, [](const Mapping& mapping) {
    return !mapping.anonymous && mapping.shared_inode == 0 &&
           mapping.protection == (PROT_READ | PROT_EXEC);
  });
}

Result<Tracee> Tracee::take(pid_t thread, uintptr_t instruction, Filter filter) {
  Tracee tracee(thread, instruction);
  const uint64_t all_signals = ~uint64_t{0};
  tracee.unfiltered_ =
      filter == Filter::kSuspended &&
      trace(PTRACE_SETOPTIONS, thread, 0, kTraceeOptions | PTRACE_O_SUSPEND_SECCOMP);
  if (!trace(PTRACE_GETREGS, thread, 0, &tracee.registers_) ||
      !trace(PTRACE_GETSIGMASK, thread, sizeof all_signals, &tracee.blocked_signals_) ||
      !(tracee.unfiltered_ || trace(PTRACE_SETOPTIONS, thread, 0, kTraceeOptions)) ||
      !trace(PTRACE_SETSIGMASK, thread, sizeof all_signals, &all_signals) ||
      !tracee.suspend_dispatch()) {
    return errno_failure("take over thread {}", thread);
  }
  tracee.leave_restartable_sequence();
  return tracee;
}

Status Tracee::borrow(pid_t thread, Filter filter, const std::function<Status(Tracee&)>& job) {
  TRY_ASSIGN(const uintptr_t instruction, find_syscall_instruction(thread));
  TRY_ASSIGN(Tracee tracee, take(thread, instruction, filter));
  Status done = job(tracee);
  TRY(tracee.give_back());
  return done;
}

Status Tracee::check_needs_no_page(pid_t thread) {
  const uintptr_t area = rseq_area_of(thread);
  std::array<std::byte, 1> first{};
  return area == 0 ? Status() : peek_memory(thread, area, first);
}

// A thread stopped inside an rseq critical section must resume at its abort handler. The kernel
// would see to that, but forgets the section once the thread has run elsewhere.
void Tracee::leave_restartable_sequence() {
  const uintptr_t area = rseq_area_of(thread_);
  std::array<uint64_t, 2> header{};  // The CPU, and the address of the section.
  struct {
    uint64_t version_and_flags;
    uint64_t start;
    uint64_t length;
    uint64_t abort;
  } section{};
  if (area != 0 && read_memory(thread_, area, std::as_writable_bytes(std::span(header))) &&
      header[1] != 0 &&
      read_memory(thread_, header[1], std::as_writable_bytes(std::span(&section, 1))) &&
      registers_.rip - section.start < section.length) {
    registers_.rip = section.abort;
  }
}

bool Tracee::suspend_dispatch() {
  const Dispatch off;
  trace(kGetDispatch, thread_, sizeof dispatch_, &dispatch_);
  return dispatch_.mode == off.mode || trace(kSetDispatch, thread_, sizeof off, &off);
}

// A range inside which calls are dispatched (Linux 6.17) reads as one that wraps round, outside
// which they are. The kernel does not take it back in that form.
bool Tracee::resume_dispatch() const {
  const Dispatch inside{kDispatchInsideRange, dispatch_.selector,
                        dispatch_.offset + dispatch_.length, -dispatch_.length};
  return dispatch_.mode == 0 || trace(kSetDispatch, thread_, sizeof dispatch_, &dispatch_) ||
         trace(kSetDispatch, thread_, sizeof inside, &inside);
}

Status Tracee::run_to_next_call_stop() {
  for (long signal = 0; trace(PTRACE_SYSCALL, thread_, 0, signal);) {
    const Stop stop = await_stop(thread_);
    if (stop.kind == Stop::kSystemCall) {
      return {};
    }
    // With all else blocked, any signal but SIGSTOP is a fault of our making.
    if (stop.kind == Stop::kGone || (stop.kind == Stop::kSignal && stop.signal != SIGSTOP)) {
      break;
    }
    if (unsigned long made = 0;
        stop.kind == Stop::kClone && trace(PTRACE_GETEVENTMSG, thread_, 0, &made)) {
      cloned_thread_ = static_cast<pid_t>(made);
      await_stop(cloned_thread_);
    }
    signal = stop.signal;
  }
  return Error{ESRCH, fmt::format("thread {} died or was refused a system call", thread_)};
}

// The instruction lies in the program's memory, where another process can replace it with code of
// its own. That must not get to make a call of its choosing while its seccomp filter is suspended.
Status Tracee::check_entry(const SystemCall& call) const {
  __ptrace_syscall_info info{};
  if (::syscall(SYS_ptrace, PTRACE_GET_SYSCALL_INFO, thread_, sizeof info, &info) < 0) {
    return errno_failure("see the system call of thread {}", thread_);
  }
  if (info.op == PTRACE_SYSCALL_INFO_ENTRY && info.arch == AUDIT_ARCH_X86_64 &&
      info.instruction_pointer == instruction_ + kSyscallInstructionBytes &&
      std::cmp_equal(info.entry.nr, call.number) &&
      std::ranges::equal(info.entry.args, call.arguments)) {
    return {};
  }
  ::kill(thread_, SIGKILL);
  spdlog::error(
      "thread {} has tampered with the injection of its helper, so its process has been killed",
      thread_);
  return Error{ESRCH, fmt::format("thread {} made another system call than it was given", thread_)};
}

Result<uint64_t> Tracee::call(const SystemCall& call) {
  Registers registers = registers_;
  registers.rip = instruction_;
  registers.orig_rax = -1;
  registers.rax = call.number;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9) =
      std::tuple_cat(call.arguments);
  trace(PTRACE_SETREGS, thread_, 0, &registers);
  TRY(run_to_next_call_stop());
  TRY(check_entry(call));
  TRY(run_to_next_call_stop());
  if (!trace(PTRACE_GETREGS, thread_, 0, &registers)) {
    return errno_failure("read the registers of thread {}", thread_);
  }
  if (const auto result = static_cast<long>(registers.rax); result < 0 && result >= -kMaxErrno) {
    return error_from_errno(static_cast<int>(-result),
                            fmt::format("system call {} in thread {}", call.number, thread_));
  }
  return registers.rax;
}

Status Tracee::write_code(uintptr_t address, std::span<const std::byte> code) const {
  for (size_t done = 0; done < code.size(); done += sizeof(long)) {
    long word = 0;
    std::memcpy(&word, &code[done], std::min(sizeof word, code.size() - done));
    if (!trace(PTRACE_POKETEXT, thread_, address + done, word)) {
      return errno_failure("write code into thread {}", thread_);
    }
  }
  return {};
}

void Tracee::set_call_result(int64_t result) {
  registers_.rax = result;
  registers_.orig_rax = -1;
}

Status Tracee::give_back() {
  // An interrupted call restarts only on the way out of a trap, so the thread goes back into one.
  if (!trace(PTRACE_INTERRUPT, thread_) || !trace(PTRACE_CONT, thread_) ||
      await_stop(thread_).kind == Stop::kGone || !trace(PTRACE_SETREGS, thread_, 0, &registers_) ||
      !trace(PTRACE_SETSIGMASK, thread_, sizeof blocked_signals_, &blocked_signals_) ||
      !resume_dispatch() || !trace(PTRACE_SETOPTIONS, thread_, 0, kStopOptions)) {
    return Error{ESRCH, fmt::format("thread {} died", thread_)};
  }
  return {};
}

Status Tracee::launch(uintptr_t start) {
  registers_.rip = start;
  registers_.orig_rax = -1;
  if (!trace(PTRACE_SETREGS, thread_, 0, &registers_) || !trace(PTRACE_DETACH, thread_)) {
    const Error error = errno_failure("start thread {}", thread_);
    await_stop(thread_);
    return error;
  }
  return {};
}

}  // namespace spillway
