#include "pager/eviction/helper_tracer.h"

#include <spdlog/spdlog.h>
#include <sys/ptrace.h>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

bool free_from(const ProcessHandle& process, const Helper& helper,
               const std::function<bool(pid_t)>& qualifies) {
  constexpr Duration kStopsWithin = 200ms;
  const auto tracer = static_cast<pid_t>(status_number(helper.id(), "TracerPid"));
  if (tracer == 0 || !qualifies(tracer)) {
    return false;
  }
  const auto detach = [&](Tracee& thread) -> Status {
    TRY(thread.call({SYS_ptrace, {PTRACE_DETACH, static_cast<uint64_t>(helper.inner_id())}}));
    return {};
  };
  const auto stop = process.stop_sharer(static_cast<pid_t>(status_number(tracer, "Tgid")));
  return static_cast<bool>(stop.with_thread(tracer, kStopsWithin, [&](pid_t thread) {
    // An exec may have put another program under this id before it stopped.
    if (!qualifies(thread)) {
      return Status(failure("thread {} is not the one that was meant", thread));
    }
    return Tracee::borrow(thread, Tracee::Filter::kSuspended, detach);
  }));
}

}  // namespace

bool free_from_sharer(const ProcessHandle& process, const Helper& helper) {
  return free_from(process, helper,
                   [&](pid_t tracer) { return share_memory(helper.id(), tracer); });
}

bool free_from_debugger(const ProcessHandle& process, const Helper& helper) {
  const bool freed = free_from(process, helper, [&](pid_t tracer) {
    std::error_code unknown;  // In another namespace, the helper's id would name another thread.
    return std::cmp_equal(status_number(helper.id(), "TracerPid"), tracer) &&
           process.container_has(static_cast<pid_t>(status_number(tracer, "Tgid"))) &&
           std::filesystem::equivalent(proc_path(tracer, "ns/pid"),
                                       proc_path(helper.id(), "ns/pid"), unknown);
  });
  if (freed) {
    spdlog::warn(
        "the debugger of process {} has been made to let go of thread {}, its helper, for which "
        "the container was waiting; gdb should now detach, and not continue",
        process.pid(), helper.id());
  }
  return freed;
}

}  // namespace spillway::pager
