#include "container/helper/address_limit_lift.h"

#include <linux/seccomp.h>
#include <sys/syscall.h>

#include <algorithm>
#include <sstream>

#include "container/helper/helper.h"
#include "container/memory/memory_view.h"
#include "container/procfs.h"
#include "container/tracing/ptrace_calls.h"
#include "container/tracing/seccomp_filters.h"

namespace spillway {
namespace {

// Without CAP_SYS_RESOURCE, prlimit() does not even read the limit of another user's process.
rlimit address_limit_of(pid_t process) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  if (::prlimit(process, RLIMIT_AS, nullptr, &limit) < 0) {
    constexpr std::string_view kName = "Max address space";
    const std::string all = read_file(proc_path(process, "limits")).value_or("");
    if (const size_t line = all.find(kName); line != std::string::npos) {
      std::istringstream numbers(all.substr(line + kName.size()));
      for (rlim_t* const part : {&limit.rlim_cur, &limit.rlim_max}) {
        if (uint64_t bytes = 0; numbers >> bytes) {  // Or else it says "unlimited".
          *part = bytes;
        }
      }
    }
  }
  return limit;
}

// The argument lies for a moment at the top of its stack. This fails if that is cold. Another
// process may be able to rewrite it there, so the thread's seccomp filter must stay in force.
Status set_own_limit(Tracee& thread, const rlimit& limit) {
  Registers registers{};
  if (!trace(PTRACE_GETREGS, thread.id(), 0, &registers)) {
    return errno_failure("read the registers of thread {}", thread.id());
  }
  const SystemCall call{SYS_prlimit64, {0, RLIMIT_AS, registers.rsp, 0}};
  if (const SeccompFilters filters = SeccompFilters::of(thread.id());
      filters.forbid(call) || filters.any_gives(SECCOMP_RET_USER_NOTIF, call)) {
    return Error{EPERM, "its seccomp filter forbids it to change a limit"};
  }
  std::array<std::byte, sizeof limit> saved;
  TRY(peek_memory(thread.id(), registers.rsp, saved));
  TRY(thread.write_code(registers.rsp, std::as_bytes(std::span(&limit, 1))));
  const auto set = thread.call(call);
  TRY(thread.write_code(registers.rsp, saved));
  TRY(set);
  return {};
}

}  // namespace

// Another user's process has to do it itself, and can then change only its soft limit.
Status AddressLimitLift::set(const rlimit& limit) const {
  constexpr Duration kStopsWithin = 1s;
  if (::prlimit(process_, RLIMIT_AS, &limit, nullptr) == 0) {
    return {};
  }
  if (limit.rlim_max != address_limit_of(process_).rlim_max) {
    return Error{EPERM, "its hard limit cannot be raised"};
  }
  return stop_.with_stopped_thread(kStopsWithin, [&](pid_t thread) {
    return Tracee::borrow(thread, Tracee::Filter::kKept,
                          [&](Tracee& borrowed) { return set_own_limit(borrowed, limit); });
  });
}

AddressLimitLift::AddressLimitLift(pid_t process, const Tracer::PtraceStop& stop)
    : process_(process), stop_(stop) {
  const rlimit limit = address_limit_of(process);
  if (limit.rlim_cur == RLIM_INFINITY) {
    return;
  }
  constexpr uint64_t kOtherMappings = 16 * kPageSize;
  const auto stat = thread_stat(live_thread_of(process).value_or(process));
  const uint64_t needed =
      stat.value_or(TaskStat{}).virtual_bytes + Helper::kOwnRangeBytes + kOtherMappings;
  if (needed <= limit.rlim_cur) {
    return;
  }
  const auto lift_to = [&](uint64_t bytes) {
    const rlimit lifted{bytes, std::max<uint64_t>(bytes, limit.rlim_max)};
    return static_cast<bool>(set(lifted));
  };
  // A forked child has inherited the other mappings.
  const uint64_t least = needed - kOtherMappings;
  if (lift_to(needed) ||
      (least <= limit.rlim_max && limit.rlim_max < needed && lift_to(limit.rlim_max))) {
    original_ = limit;
  } else if (least > limit.rlim_cur) {
    room_ = failure(
        "it has used up its address space, and paging needs {} of that; raise its RLIMIT_AS "
        "(ulimit -v), or give the pager CAP_SYS_RESOURCE",
        format_size(Helper::kOwnRangeBytes));
  }
}

AddressLimitLift::~AddressLimitLift() {
  if (original_) {
    (void)set(*original_);
  }
}

}  // namespace spillway
