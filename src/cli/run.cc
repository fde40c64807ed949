#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "borrower/borrower.h"
#include "cli/borrower_options.h"
#include "cli/commands.h"
#include "cli/unsafe_flags.h"
#include "container/procfs.h"
#include "container/supervision/watchdog.h"
#include "os/log.h"
#include "pager/report.h"

namespace spillway {
namespace {

using pager::Pager;

constexpr const char* kCgroupPrefix = "spillway-";
constexpr uint64_t kSmallestLimit = 8 * kMiB;

struct RunOptions {
  uint64_t memory = 0;
  uint64_t total = 0;
  Cpus pager_cpus;
  Path report;
  Path trace;
  bool demand_only = false;
  pager::UnsafeOptions unsafe;
  std::vector<std::string> command;
  BorrowerOptions borrower;
};

// Returns the command's wait status.
Result<int> run_in(const Cgroup& cgroup, const RunOptions& options, EventLoop& loop,
                   Borrower& borrower) {
  TRY_ASSIGN(const Fd claim, cgroup.claim());
  TRY(cgroup.throttle(options.memory - options.memory / 64));
  TRY_ASSIGN(const auto watchdog, Watchdog::start(cgroup, {Watchdog::Afterwards::kRemoveCgroup,
                                                           options.borrower.agent_socket,
                                                           borrower.local_lender() != nullptr}));
  if (!cgroup.can_hold_huge_pages_under(options.memory)) {
    ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);  // The command inherits it.
  }
  pager::DebugOptions debug{.demand_only = options.demand_only};
  if (!options.trace.empty()) {
    TRY_ASSIGN(debug.trace, open_file(options.trace, O_WRONLY | O_CREAT | O_TRUNC, 0600));
  }
  const Instant start = monotonic_now();
  TRY_ASSIGN(Job job, Job::start(options.command, cgroup, options.unsafe.rings(), options.total));
  if (!options.report.empty()) {
    job.count_all_cpu_time();
  }
  Pager pager(cgroup, *watchdog, options.memory,
              {.total = options.total, .lender = borrower.local_lender()}, options.pager_cpus, loop,
              borrower.store(), std::bind_front(&Borrower::set_stalls, &borrower), options.unsafe,
              {job.take_listener(), call_ban::Tenure::kForLife}, std::move(debug));
  const Job::Outcome outcome = job.wait({.have_ended = [&] { return pager.container_has_ended(); },
                                         .processes = [&] { return pager.processes(); }});
  const Duration wall = monotonic_now() - start;
  if (::isatty(STDERR_FILENO) != 0) {
    const std::string summary = format_summary(pager, wall);
    std::fputs(summary.c_str(), stderr);  // The terminal may have gone, and that is no error.
  }
  if (!options.report.empty()) {
    TRY(write_file(options.report, format_report(pager, options.memory, outcome, wall)));
  }
  return pager.counters().killed_past_total ? W_EXITCODE(128 + SIGKILL, 0) : outcome.wait_status;
}

// Our caller should see what it would have seen of the command itself.
int end_like(int wait_status) {
  if (!WIFSIGNALED(wait_status)) {
    return WEXITSTATUS(wait_status);
  }
  const int signal = WTERMSIG(wait_status);
  finish_logging();
  ::prctl(PR_SET_DUMPABLE, 0);
  std::signal(signal, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  ::raise(signal);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  return 128 + signal;
}

Result<int> run(RunOptions options) {
  if (options.memory < kSmallestLimit) {
    return failure("--memory must be at least {}", format_size(kSmallestLimit));
  }
  if (options.total != 0 && options.total < options.memory) {
    return failure("--total includes --memory, so it cannot be less");
  }
  options.total = round_down(options.total, kPageSize);  // As the kernel does with a limit.
  TRY(Pager::check_host());
  TRY_ASSIGN(const auto loop, EventLoop::create());
  if (options.borrower.name.empty()) {
    options.borrower.name = Path(options.command.front()).filename();
  }
  TRY_ASSIGN(const auto borrower, Borrower::start(*loop, options.borrower));
  if (!options.report.empty()) {
    TRY(write_file(options.report, ""));  // Better to fail now than after the job.
  }
  TRY_ASSIGN(const Cgroup cgroup,
             Cgroup::create(kCgroupPrefix + unique_name_of(::getpid()), options.memory));
  cgroup.remove_abandoned_siblings(kCgroupPrefix);
  const Result<int> wait_status = run_in(cgroup, options, *loop, *borrower);
  const Status removed = cgroup.remove();
  borrower->close();
  TRY(wait_status);
  TRY(removed);
  return end_like(*wait_status);
}

}  // namespace

void add_run_command(Command program) {
  const auto options = std::make_shared<RunOptions>();
  Command command = program.subcommand(
      "run", "Run a command under a memory limit, with its coldest pages on other hosts");
  command.size("--memory", options->memory,
               "The most to keep resident, for the command and all its children",
               Presence::kRequired);
  command.size("--total", options->total,
               "The limit that the command sees, and the most that it may use here and elsewhere "
               "together; past it, it is killed (default: none)");
  command.pager_cpus(options->pager_cpus);
  add_borrower_options(command, options->borrower, "the command's");
  command.path("--report", options->report, "Write faults, waits, bytes and costs here, as JSON");
  command.path("--trace", options->trace, "Write every fault, page-in and eviction here");
  command.flag("--demand-only", options->demand_only,
               "Never read ahead. Slow: for use with --trace");
  add_unsafe_flags(command, options->unsafe);
  command.rest("command", options->command, "The command and its arguments, after --");
  command.on_run([options] { return run(*options); });
}

}  // namespace spillway
