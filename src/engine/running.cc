#include "engine/running.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "container/procfs.h"
#include "container/supervision/job.h"
#include "control/client.h"
#include "engine/ending.h"
#include "engine/session.h"
#include "engine/supervision.h"
#include "limits/holds.h"

namespace spillway::engine {
namespace {

constexpr const char* kCgroupPrefix = "spillway-";

struct FinishedJob {
  Job::Outcome outcome;
  Duration wall;
  Supervision::Findings findings;
};

std::string format_report(const RunOptions& options, const FinishedJob& job) {
  const int status = job.outcome.wait_status;
  const ContainerStats& stats = job.findings.stats;
  nlohmann::ordered_json report = {
      {"engine", "swap"},
      {"exit_status", WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status)},
      {"wall_seconds", to_seconds(job.wall)},
      {"job_cpu_seconds", to_seconds(job.outcome.cpu_time)},
      {"limit_bytes", options.memory},
      {"total_bytes", options.total},
      {"peak_total_bytes", stats.peak_total_bytes},
      {"killed_past_total", job.findings.killed_past_total},
      {"peak_local_loan_bytes", stats.peak_loan_bytes},
      {"faults", stats.faults},
      {"paged_out_bytes", stats.paged_out_bytes},
      {"paged_in_bytes", stats.paged_in_bytes},
      {"peak_remote_bytes", stats.peak_swapped_bytes}};
  for (const char* key :
       {"first_touch_faults", "along_pointers_bytes", "evicted_unchanged_bytes",
        "evicted_zero_bytes", "zero_filled_bytes", "lost_pages", "adoptions", "brakings",
        "pager_cpu_seconds", "cpu_cap_wait_seconds", "pager_peak_rss_bytes"}) {
    report[key] = nullptr;
  }
  for (const char* key : {"p50", "p99", "p999", "max", "total"}) {
    report["fault_wait_us"][key] = nullptr;
  }
  return report.dump(2) + "\n";
}

// Gives the wait status.
Result<int> tell_of(const RunOptions& options, const FinishedJob& job) {
  const auto& [stats, kill_reason, killed_past_total] = job.findings;
  if (!kill_reason.empty()) {
    spdlog::critical("{}", kill_reason);
  }
  if (stats.paged_out_bytes != 0 && ::isatty(STDERR_FILENO) != 0) {
    const std::string summary = fmt::format(
        "spillway: paged out {} and in {}, in {:.1f} s\n", format_size(stats.paged_out_bytes),
        format_size(stats.paged_in_bytes), to_seconds(job.wall));
    std::fputs(summary.c_str(), stderr);  // The terminal may have gone, and that is no error.
  }
  if (!options.report.empty()) {
    TRY(write_file(options.report, format_report(options, job)));
  }
  return kill_reason.empty() ? job.outcome.wait_status : W_EXITCODE(128 + SIGKILL, 0);
}

// The memory of a process that has left the cgroup's list may not be freed yet. The freeing does
// not even begin until advice that the agent is giving it has ended, which can wait for the device.
void await_freeing_of_slots(const Cgroup& cgroup, const limits::Meter& meter) {
  constexpr Duration kPatience = 2s;  // In which no slot is freed.
  Instant deadline = Instant::max();
  for (uint64_t least = UINT64_MAX; cgroup.has_pages_in_swap() && monotonic_now() < deadline;
       std::this_thread::sleep_for(20ms)) {
    if (const uint64_t swap = meter.charges().swap; swap < least) {
      least = swap;
      deadline = monotonic_now() + kPatience;
    }
  }
}

struct AdmittedJob {
  Cgroup cgroup;
  Fd claim;
};

Result<Fd> claim_and_ask_agent(const RunOptions& options, const Cgroup& cgroup) {
  TRY_ASSIGN(Fd claim, cgroup.claim());
  AttachRequest request = request_for(cgroup, options.borrower, Supervisor::kRun);
  request.total = options.total;
  TRY(ask_restarting_agent<Attached>(options.borrower.agent_socket, request));
  return claim;
}

Result<AdmittedJob> admit_here(const RunOptions& options) {
  TRY_ASSIGN(Cgroup cgroup,
             Cgroup::create(kCgroupPrefix + unique_name_of(::getpid()), options.memory));
  cgroup.remove_abandoned_siblings(kCgroupPrefix);
  Result<Fd> claim = claim_and_ask_agent(options, cgroup);
  if (!claim) {
    (void)cgroup.remove();
    return claim.error();
  }
  return AdmittedJob{std::move(cgroup), *std::move(claim)};
}

// A trial's first job turns swap on, which may close the session that it is in.
Result<AdmittedJob> admit(const RunOptions& options) {
  TRY(leave_closed_session());
  Result<AdmittedJob> job = admit_here(options);
  if (job) {
    return job;
  }
  TRY_ASSIGN(const bool has_moved, leave_closed_session());
  return has_moved ? admit_here(options) : std::move(job);
}

Result<int> run_in(const RunOptions& options, const Cgroup& cgroup) {
  TRY_ASSIGN(const limits::Meter meter, limits::Meter::open(cgroup));
  const std::optional<limits::Label> label = limits::read_label(cgroup.folder());
  if (!label) {
    return failure("the agent is of an earlier release than this command; restart it");
  }

  const Instant start = monotonic_now();
  // On version 2 memory.max, by which programs size themselves, is above the resident size.
  const uint64_t shown =
      options.total == 0 && cgroup.version() == 2 ? options.memory : options.total;
  TRY_ASSIGN(Job job, Job::start(options.command, cgroup, shown));
  if (!options.report.empty()) {
    job.count_all_cpu_time();
  }
  Supervision supervision(cgroup, meter, *label);
  const FinishedJob finished{job.wait({.have_ended = [&] { return cgroup.is_empty(); },
                                       .processes = [&] { return cgroup.processes(); }}),
                             monotonic_now() - start, supervision.finish()};

  const bool do_writes_end = drop_dead_swap_cache(cgroup);
  await_freeing_of_slots(cgroup, meter);
  if (do_writes_end) {
    drop_dead_swap_cache(cgroup);  // Of the memory that was freed only now.
  }
  if (cgroup.has_pages_in_swap()) {
    // The agent does this too, but later, and on version 1 a reader of those pages cannot wait.
    limits::lift_limit_of_job(cgroup);
    limits::lift_holds(cgroup, *label);
  }
  return tell_of(options, finished);
}

}  // namespace

Result<int> run(const RunOptions& options) {
  if (!options.report.empty()) {
    TRY(write_file(options.report, ""));  // Better to fail now than after the job.
  }
  TRY_ASSIGN(const AdmittedJob job, admit(options));
  const Cgroup& cgroup = job.cgroup;
  Result<int> wait_status = run_in(options, cgroup);
  // The agent reclaims and removes one that stays.
  if (const Status removed = cgroup.holds_swap() ? Status() : cgroup.remove(); !removed) {
    spdlog::warn("leaving the job's cgroup to the agent: {}", removed.error().message);
  }
  return wait_status;
}

}  // namespace spillway::engine
