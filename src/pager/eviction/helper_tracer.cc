#include "pager/eviction/helper_tracer.h"

#include <spdlog/spdlog.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "container/procfs.h"
#include "os/pidfd.h"

namespace spillway::pager {
namespace {

constexpr Duration kTracerStopsWithin = 200ms;
constexpr Duration kHelperStopsWithin = 5s;

using Qualifies = std::function<bool(pid_t)>;

pid_t process_of(pid_t thread) {
  return static_cast<pid_t>(status_number(thread, "Tgid"));
}

SystemCall request_on(const Helper& helper, uint64_t request) {
  return {SYS_ptrace, {request, static_cast<uint64_t>(helper.inner_id())}};
}

Status act_as(pid_t tracer, const Tracer::PtraceStop& stop, const Qualifies& qualifies,
              const std::function<Status(Tracee&)>& job) {
  return stop.with_thread(tracer, kTracerStopsWithin, [&](pid_t thread) {
    // An exec may have put another program under this id before it stopped.
    if (!qualifies(thread)) {
      return Status(failure("thread {} is not the one that was meant", thread));
    }
    return Tracee::borrow(thread, Tracee::Filter::kSuspended, job);
  });
}

bool is_debugger_inside(const ProcessHandle& process, const Helper& helper, pid_t tracer) {
  std::error_code unknown;  // In another namespace, the helper's id would name another thread.
  return tracer_of(helper) == tracer && process.container_has(process_of(tracer)) &&
         std::filesystem::equivalent(proc_path(tracer, "ns/pid"), proc_path(helper.id(), "ns/pid"),
                                     unknown);
}

}  // namespace

pid_t tracer_of(const Helper& helper) {
  return static_cast<pid_t>(status_number(helper.id(), "TracerPid"));
}

bool free_from_sharer(const ProcessHandle& process, const Helper& helper) {
  const auto qualifies = [&](pid_t tracer) { return share_memory(helper.id(), tracer); };
  const auto detach = [&](Tracee& thread) -> Status {
    TRY(thread.call(request_on(helper, PTRACE_DETACH)));
    return {};
  };
  const pid_t tracer = tracer_of(helper);
  return tracer != 0 && qualifies(tracer) &&
         act_as(tracer, process.stop_sharer(process_of(tracer)), qualifies, detach);
}

std::unique_ptr<DebuggerPause> DebuggerPause::begin(const ProcessHandle& process) {
  const auto injected = process.injected();
  const Helper& helper = *injected->helper;
  const auto qualifies = [&](pid_t tracer) { return is_debugger_inside(process, helper, tracer); };
  const pid_t tracer = tracer_of(helper);
  if (tracer == 0 || !qualifies(tracer)) {
    return nullptr;
  }
  std::unique_ptr<DebuggerPause> pause(
      new DebuggerPause(injected, tracer, process.stop_sharer(process_of(tracer))));
  const Status begun = act_as(tracer, pause->stop_, qualifies, [&](Tracee& debugger) {
    return pause->let_helper_run(process.pid(), debugger);
  });
  spdlog::debug("pausing debugger {} of process {}: {}", tracer, process.pid(),
                begun ? "done" : begun.error().message);
  return begun ? std::move(pause) : nullptr;
}

Status DebuggerPause::let_helper_run(pid_t process, Tracee& debugger) {
  const Helper& helper = *injected_->helper;
  const TaskStat stat = thread_stat(helper.id()).value_or(TaskStat{});
  if (stat.state != 't') {
    return failure("it does not have the helper stopped");
  }
  // The kernel shows the signal of a stop until the tracer has collected that.
  stop_was_collected_ = stat.wait_status == 0;
  const bool was_seized = static_cast<bool>(debugger.call(request_on(helper, PTRACE_INTERRUPT)));
  // With a SIGSTOP pending, the helper would only get as far as its next stop.
  if (!was_seized && !is_pending_for(helper.id(), SIGSTOP) &&
      (stop_was_collected_ || stat.wait_status == SIGSTOP)) {
    TRY(debugger.call(request_on(helper, PTRACE_CONT)));
    must_stop_helper_ = true;
    return {};
  }
  TRY(debugger.call(request_on(helper, PTRACE_DETACH)));
  spdlog::warn(
      "the tracer of process {} has been made to let go of thread {}, its helper, for which the "
      "container was waiting",
      process, helper.id());
  return {};
}

DebuggerPause::~DebuggerPause() {
  const Helper& helper = *injected_->helper;
  const auto has_it = [&](pid_t tracer) { return helper.alive() && tracer_of(helper) == tracer; };
  if (!must_stop_helper_ || !has_it(debugger_)) {
    return;
  }
  // A SIGSTOP for its process has come meanwhile, which the debugger is to hear of.
  if (thread_stat(helper.id()).value_or(TaskStat{}).state == 't') {
    return;
  }
  (void)send_signal(helper.thread().fd(), SIGSTOP);
  for (const Instant deadline = monotonic_now() + kHelperStopsWithin;
       has_it(debugger_) && thread_stat(helper.id()).value_or(TaskStat{}).state != 't' &&
       monotonic_now() < deadline;) {
    std::this_thread::sleep_for(50us);
  }
  const auto collect = [&](Tracee& debugger) -> Status {
    TRY(debugger.call({SYS_waitid,
                       {P_PID, static_cast<uint64_t>(helper.inner_id()), 0,
                        uint64_t{WSTOPPED | WNOHANG | __WALL}}}));
    return {};
  };
  if (stop_was_collected_) {
    (void)act_as(debugger_, stop_, has_it, collect);  // Or else it reports a SIGSTOP.
  }
}

}  // namespace spillway::pager
