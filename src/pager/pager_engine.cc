#include "pager/pager_engine.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "container/supervision/kill_notice.h"
#include "engine/attaching.h"
#include "engine/running.h"
#include "pager/checks/checks.h"
#include "pager/pager_cleanup.h"
#include "pager/process/memory/remote_pin.h"
#include "pager/process/tracing/tracee.h"
#include "pager/process/watchdog/watchdog.h"
#include "pager/report.h"

namespace spillway::pager {
namespace {

using engine::AttachOptions;
using engine::RunOptions;

// A pod's cgroup has the sum of its containers' limits, and holds its sandbox as well. A container
// must reach its own limit first: there the pager can stop a burst, but at the pod's the kernel
// kills the sandbox.
constexpr uint64_t kPodMargin = 4 * kMiB;

UnsafeOptions risks_taken_by(const engine::PagingOptions& options) {
  return {.trust_io_uring = options.trust_io_uring, .partial_cores = options.partial_cores};
}

Result<int> run_in(const Cgroup& cgroup, const RunOptions& options, EventLoop& loop,
                   Borrower& borrower) {
  TRY(cgroup.throttle(options.memory - options.memory / 64));
  TRY_ASSIGN(const auto watchdog, Watchdog::start(cgroup, {Watchdog::Afterwards::kRemoveCgroup,
                                                           options.borrower.agent_socket,
                                                           borrower.local_lender() != nullptr}));
  if (!cgroup.can_hold_huge_pages_under(options.memory)) {
    ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);  // The command inherits it.
  }
  DebugOptions debug{.demand_only = options.demand_only};
  if (!options.trace.empty()) {
    TRY_ASSIGN(debug.trace, open_file(options.trace, O_WRONLY | O_CREAT | O_TRUNC, 0600));
  }
  const Instant start = monotonic_now();
  const UnsafeOptions unsafe = risks_taken_by(options);
  // The child sets the filter while it has the privilege, or else attaching to it tries again.
  const auto ban_calls = [&] {
    Result<Fd> listener = call_ban::impose_on_self(unsafe.rings());
    return listener ? *std::move(listener) : Fd();
  };
  TRY_ASSIGN(Job job, Job::start(options.command, cgroup, options.total, ban_calls));
  if (!options.report.empty()) {
    job.count_all_cpu_time();
  }
  Pager pager(cgroup, *watchdog, options.memory,
              {.sizes = {.total = options.total}, .lender = borrower.local_lender()},
              options.pager_cpus, loop, borrower.store(),
              std::bind_front(&Borrower::set_stalls, &borrower), unsafe,
              job.take_childs_descriptor(), std::move(debug));
  const Job::Outcome outcome = job.wait({.have_ended = [&] { return pager.container_has_ended(); },
                                         .processes = [&] { return pager.processes(); }},
                                        RemotePin::while_there_is_none);
  const Duration wall = monotonic_now() - start;
  return engine::finish(options, {.engine = EngineKind::kUserfaultfd,
                                  .outcome = outcome,
                                  .wall = wall,
                                  .killed = pager.counters().killed_past_total,
                                  .summary = format_summary(pager, wall),
                                  .figures = report_figures(pager)});
}

// Gives a container that has not begun the filter that `run` gives its command, and returns any
// listener. If that fails, each process gets the filter when the pager attaches to it.
Fd ban_calls_early(const Cgroup& cgroup, pid_t process, call_ban::Rings rings) {
  if (process == 0) {
    return {};
  }
  Tracer tracer;
  Result<Fd> listener =
      std::ranges::count(cgroup.processes(), process) == 0
          ? failure("it is not in the container")
          : call_ban::impose_on(tracer.stop(process, "while it is given a seccomp filter"), rings);
  if (!listener) {
    spdlog::warn("process {} starts without the filter, and is not paged if it uses io_uring: {}",
                 process, listener.error().message);
    return {};
  }
  return *std::move(listener);
}

// For a container that has not begun. All that it starts inherits the setting.
void turn_huge_pages_off(const Cgroup& cgroup, pid_t process) {
  if (std::ranges::count(cgroup.processes(), process) == 0) {
    return;
  }
  const auto turn_off = [](Tracee& thread) -> Status {
    TRY(thread.call({SYS_prctl, {PR_SET_THP_DISABLE, 1}}));
    return {};
  };
  Tracer tracer;
  const Status done = tracer.stop(process, "while its huge pages are turned off")
                          .with_stopped_thread(2s, [&](pid_t thread) {
                            return Tracee::borrow(thread, Tracee::Filter::kSuspended, turn_off);
                          });
  if (!done) {
    spdlog::warn("process {} keeps its huge pages, so a burst may get it killed: {}", process,
                 done.error().message);
  }
}

// An earlier agent may have given a container that has yet to start a pager without its
// annotations. One that is ready for this very process has them, and stays.
void dismiss_earlier_pager(const AttachOptions& options) {
  const Result<Cgroup> cgroup = Cgroup::open(options.cgroup);
  const Instant deadline = monotonic_now() + 3s;
  for (bool asked = false;
       cgroup && Cgroup::is_claimed(options.cgroup) && monotonic_now() < deadline;
       std::this_thread::sleep_for(5ms)) {
    const std::optional<pid_t> served = cgroup->ready_for();
    if (served == static_cast<pid_t>(options.first_process)) {
      return;
    }
    if (served && !std::exchange(asked, true)) {
      const Path records = PagerRecord::folder_beside(options.borrower.agent_socket);
      const std::optional<pid_t> earlier = PagerRecord::pager_of(records, *cgroup);
      if (!earlier) {
        return;
      }
      ::kill(*earlier, SIGTERM);
    }
  }
}

Status attach_pager(const AttachOptions& options, const std::function<void()>& attached) {
  TRY(Pager::check_host());
  if (options.first_process != 0) {
    dismiss_earlier_pager(options);
  }
  // Or the settings that a killed pager has left would be taken for the cgroup's own.
  PagerRecord::clean_up_abandoned(PagerRecord::folder_beside(options.borrower.agent_socket),
                                  options.cgroup);
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(options.cgroup));
  TRY_ASSIGN(const uint64_t limit, engine::limit_of(cgroup));
  TRY(options.sizes.check(limit));
  if (std::ranges::count(cgroup.processes(), ::getpid()) > 0) {
    return failure("the pager cannot run inside {}; start it outside", options.cgroup.string());
  }
  TRY_ASSIGN(Fd claim, cgroup.claim());
  TRY_ASSIGN(const auto loop, EventLoop::create());
  copy_kill_reasons_to(cgroup, options.termination_log);
  TRY_ASSIGN(const auto borrower, Borrower::start(*loop, options.borrower));
  const sigset_t stop_signals = engine::block_stop_signals();
  SizeOptions size{.sizes = options.sizes, .margin = options.borrower.pod.empty() ? 0 : kPodMargin};
  // A loan would be of no use to a container that may never pass its limit.
  if (options.borrower.pod.empty() || options.sizes.resident != 0) {
    size.lender = borrower->local_lender();
  }
  // With a resident size, a loan stays within the cgroup's own limit.
  const bool may_raise_limit = size.lender != nullptr && options.sizes.resident == 0;
  TRY_ASSIGN(auto watchdog,
             Watchdog::start(cgroup, {Watchdog::Afterwards::kRestoreCgroup,
                                      options.borrower.agent_socket, may_raise_limit}));
  TRY(cgroup.throttle(limit - limit / 64));
  if (!cgroup.can_hold_huge_pages_under(options.sizes.resident != 0 ? options.sizes.resident
                                                                    : limit)) {
    turn_huge_pages_off(cgroup, static_cast<pid_t>(options.first_process));
  }
  Fd listener = ban_calls_early(cgroup, static_cast<pid_t>(options.first_process),
                                risks_taken_by(options).rings());
  {
    Pager pager(cgroup, *watchdog, limit, size, options.pager_cpus, *loop, borrower->store(),
                std::bind_front(&Borrower::set_stalls, borrower.get()), risks_taken_by(options),
                std::move(listener));
    spdlog::info("attached to {}, whose limit is {}", options.cgroup.string(), format_size(limit));
    Cgroup::mark_ready_for(claim, static_cast<pid_t>(options.first_process));
    attached();
    engine::serve(cgroup,
                  {.is_empty = [&] { return pager.container_has_ended(); },
                   .let_go = [&] { return pager.let_go(); }},
                  stop_signals);
  }
  cgroup.unthrottle();
  // The cgroup's next job needs a pager at once, and a silent donor holds up the closing.
  watchdog.reset();
  claim.reset();
  borrower->close();
  return {};
}

class PagerEngine final : public engine::Engine {
 public:
  Result<int> run(const RunOptions& options) override {
    TRY(Pager::check_host());
    TRY_ASSIGN(const auto loop, EventLoop::create());
    TRY_ASSIGN(const auto borrower, Borrower::start(*loop, options.borrower));
    Result<int> wait_status = engine::in_new_cgroup(
        options, [&](const Cgroup& cgroup) { return run_in(cgroup, options, *loop, *borrower); });
    borrower->close();
    return wait_status;
  }

  Status attach(const AttachOptions& options, const std::function<void()>& attached) override {
    return attach_pager(options, attached);
  }
};

}  // namespace

std::unique_ptr<engine::Engine> make_engine() {
  return std::make_unique<PagerEngine>();
}

doctor::EngineChecks doctor_checks() {
  return {.kernel = checks::check_kernel,
          .privileges = checks::check_privileges,
          .cgroups = checks::check_cgroups,
          .core_dumps = checks::check_core_dumps,
          .container = checks::check_container};
}

std::unique_ptr<engine::Cleanup> start_cleanup(Clock& clock, const Path& agent_socket) {
  return std::make_unique<PagerCleanup>(clock, agent_socket);
}

}  // namespace spillway::pager
