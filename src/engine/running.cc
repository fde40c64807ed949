#include "engine/running.h"

#include <sys/wait.h>

#include "container/procfs.h"

namespace spillway::engine {
namespace {

constexpr const char* kCgroupPrefix = "spillway-";

std::string format_report(const RunOptions& options, const FinishedJob& job) {
  const int status = job.outcome.wait_status;
  nlohmann::ordered_json report = {
      {"engine", "swap"},
      {"exit_status", WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status)},
      {"wall_seconds", to_seconds(job.wall)},
      {"job_cpu_seconds", to_seconds(job.outcome.cpu_time)},
      {"limit_bytes", options.memory}};
  for (const char* key :
       {"total_bytes", "peak_total_bytes", "killed_past_total", "peak_local_loan_bytes", "faults",
        "first_touch_faults", "paged_out_bytes", "paged_in_bytes", "along_pointers_bytes",
        "evicted_unchanged_bytes", "evicted_zero_bytes", "zero_filled_bytes", "peak_remote_bytes",
        "lost_pages", "adoptions", "brakings", "pager_cpu_seconds", "cpu_cap_wait_seconds",
        "pager_peak_rss_bytes"}) {
    report[key] = nullptr;
  }
  for (const char* key : {"p50", "p99", "p999", "max", "total"}) {
    report["fault_wait_us"][key] = nullptr;
  }
  report.update(job.figures);
  return report.dump(2) + "\n";
}

}  // namespace

Result<int> in_new_cgroup(const RunOptions& options,
                          const std::function<Result<int>(const Cgroup&)>& body) {
  if (!options.report.empty()) {
    TRY(write_file(options.report, ""));  // Better to fail now than after the job.
  }
  TRY_ASSIGN(const Cgroup cgroup,
             Cgroup::create(kCgroupPrefix + unique_name_of(::getpid()), options.memory));
  cgroup.remove_abandoned_siblings(kCgroupPrefix);
  const Result<Fd> claim = cgroup.claim();
  const Result<int> wait_status = claim ? body(cgroup) : claim.error();
  // One whose job has left files in swap stays, until the adviser removes it.
  const Status removed = cgroup.has_pages_in_swap() ? Status() : cgroup.remove();
  TRY(wait_status);
  TRY(removed);
  return *wait_status;
}

Result<int> finish(const RunOptions& options, const FinishedJob& job) {
  if (::isatty(STDERR_FILENO) != 0) {
    std::fputs(job.summary.c_str(), stderr);  // The terminal may have gone, and that is no error.
  }
  if (!options.report.empty()) {
    TRY(write_file(options.report, format_report(options, job)));
  }
  return job.killed ? W_EXITCODE(128 + SIGKILL, 0) : job.outcome.wait_status;
}

}  // namespace spillway::engine
