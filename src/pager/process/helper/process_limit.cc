#include "pager/process/helper/process_limit.h"

#include <linux/seccomp.h>
#include <sys/syscall.h>

#include <sstream>

#include "container/procfs.h"
#include "container/ptrace_calls.h"
#include "os/pidfd.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/tracing/seccomp_filters.h"

namespace spillway {
namespace {

constexpr Duration kStopsWithin = 1s;

int call_prlimit(pid_t process, int resource, const rlimit* wanted, rlimit* found) {
  return static_cast<int>(::syscall(SYS_prlimit64, process, resource, wanted, found));
}

// Its argument is at the top of the thread's stack.
Result<SystemCall> own_call_to_set(pid_t stopped_thread, int resource) {
  Registers registers{};
  if (!trace(PTRACE_GETREGS, stopped_thread, 0, &registers)) {
    return errno_failure("read the registers of thread {}", stopped_thread);
  }
  const SystemCall call{SYS_prlimit64, {0, static_cast<uint64_t>(resource), registers.rsp, 0}};
  if (const SeccompFilters filters = SeccompFilters::of(stopped_thread);
      filters.forbid(call) || filters.any_gives(SECCOMP_RET_USER_NOTIF, call)) {
    return Error{EPERM, "its seccomp filter forbids it to change a limit"};
  }
  return call;
}

// This fails if the top of its stack is cold. Another process may be able to rewrite the argument
// there, so the thread's seccomp filter must stay in force.
Status set_own_limit(Tracee& thread, int resource, const rlimit& limit) {
  TRY_ASSIGN(const SystemCall call, own_call_to_set(thread.id(), resource));
  const uintptr_t argument = call.arguments[2];
  std::array<std::byte, sizeof limit> saved;
  TRY(peek_memory(thread.id(), argument, saved));
  TRY(thread.write_code(argument, std::as_bytes(std::span(&limit, 1))));
  const auto set = thread.call(call);
  TRY(thread.write_code(argument, saved));
  TRY(set);
  return {};
}

}  // namespace

rlimit limit_of(pid_t process, int resource) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  if (call_prlimit(process, resource, nullptr, &limit) == 0) {
    return limit;
  }
  // A heading, and then a line for each resource, in the order of their numbers.
  std::istringstream table(read_file(proc_path(process, "limits")).value_or(""));
  constexpr int kWidthOfName = 25;
  for (int line = 0; line <= resource; ++line) {
    table.ignore(kPageSize, '\n');
  }
  table.ignore(kWidthOfName);
  for (rlim_t* const part : {&limit.rlim_cur, &limit.rlim_max}) {
    if (uint64_t number = 0; table >> number) {  // Or else it says "unlimited".
      *part = number;
    }
  }
  return limit;
}

ProcessLimit::ProcessLimit(pid_t process, int resource, const Tracer::PtraceStop& stop)
    : process_(process), resource_(resource), stop_(stop), original_(limit_of(process, resource)) {}

ProcessLimit::~ProcessLimit() {
  if (changed_ && serial_number_of(process_).value_or(*changed_) == *changed_) {
    (void)set(original_);
  }
}

Status ProcessLimit::change(const rlimit& limit) {
  TRY_ASSIGN(const uint64_t serial_number, serial_number_of(process_));
  TRY(set(limit));
  changed_ = serial_number;
  return {};
}

bool ProcessLimit::is_its_own_to_change() const {
  return static_cast<bool>(stop_.with_stopped_thread(kStopsWithin, [&](pid_t thread) -> Status {
    TRY(own_call_to_set(thread, resource_));
    return {};
  }));
}

// Another user's process has to do it itself, and can then change only its soft limit.
Status ProcessLimit::set(const rlimit& limit) const {
  if (call_prlimit(process_, resource_, &limit, nullptr) == 0) {
    return {};
  }
  if (limit.rlim_max != limit_of(process_, resource_).rlim_max) {
    return Error{EPERM, "its hard limit cannot be raised"};
  }
  return stop_.with_stopped_thread(kStopsWithin, [&](pid_t thread) {
    return Tracee::borrow(thread, Tracee::Filter::kKept, [&](Tracee& borrowed) {
      return set_own_limit(borrowed, resource_, limit);
    });
  });
}

}  // namespace spillway
