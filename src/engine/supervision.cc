#include "engine/supervision.h"

#include <sys/sysinfo.h>

#include <condition_variable>
#include <csignal>

#include "container/cgroups/cgroup_files.h"
#include "limits/version1.h"
#include "os/threads.h"

namespace spillway::engine {
namespace {

constexpr Duration kBusyJobInterval = 5ms;
constexpr Duration kQuietJobInterval = 20ms;
// Reclaim goes by counts that only a read of memory.stat keeps fresh. See journal/gate.md.
constexpr Duration kLongestUsageInterval = 80ms;

constexpr Duration kPastTotalConfirmedAfter = 10ms;
constexpr Duration kStuckOnLockedMemoryFor = 1s;
// As on pinned pages, or on a cgroup inside the job that may not swap.
constexpr Duration kStuckOtherwiseFor = 10s;

}  // namespace

JobJudge::JobJudge(uint64_t resident, uint64_t total, unsigned cpus)
    : resident_(resident),
      most_(total == 0 ? Cgroup::kUnlimited
                       : total + std::min(limits::kKernelCountBatch * cpus, total / 16)) {}

// What the kernel might yet drop counts only once it has tried, and has given up.
JobJudge::Verdict JobJudge::judge(const limits::StuckWatch::Reading& reading) {
  const limits::Usage& usage = reading.usage;
  // The kernel lets sockets pass any limit, and they drain when the job gets round to them.
  limits::StuckWatch::Reading without_sockets = reading;
  without_sockets.charges.resident = minus_or_zero(reading.charges.resident, usage.sockets);
  const Duration stuck_for = stuck_.follow(without_sockets);
  const bool is_locked = minus_or_zero(usage.unevictable, usage.sockets) > resident_ / 2;
  if (stuck_for >= (is_locked ? kStuckOnLockedMemoryFor : kStuckOtherwiseFor)) {
    return usage.needed > most_ ? Verdict::kPastTotal : Verdict::kCannotBePaged;
  }
  if (minus_or_zero(usage.kept(), usage.in_transit) <= most_) {
    past_total_since_.reset();
    return Verdict::kLive;
  }
  past_total_since_ = past_total_since_.value_or(reading.now);
  return reading.now - *past_total_since_ >= kPastTotalConfirmedAfter ? Verdict::kPastTotal
                                                                      : Verdict::kLive;
}

Supervision::Supervision(const Cgroup& cgroup, const limits::Meter& meter, limits::Label label)
    : cgroup_(cgroup),
      meter_(meter),
      label_(std::move(label)),
      judge_(label_.resident, label_.total, ::get_nprocs()) {
  const SignalsBlocked blocked;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    run_promptly(0);
    std::mutex mutex;
    std::condition_variable_any stopped;
    for (std::unique_lock lock(mutex); !stop.stop_requested();) {
      stopped.wait_for(lock, stop, look(), [] { return false; });
    }
  });
}

Supervision::Findings Supervision::finish() {
  thread_.request_stop();
  thread_.join();
  limits::add_reading(findings_.stats, meter_.usage());
  return findings_;
}

// Gives the time until the next look.
Duration Supervision::look() {
  const limits::Charges before = std::exchange(seen_.charges, meter_.charges());
  const bool is_busy = seen_.charges != before || seen_.charges.has_oom_waiters;
  seen_.now = monotonic_now();
  if (!is_busy && seen_.now - usage_read_at_ < kLongestUsageInterval) {
    return kQuietJobInterval;
  }
  usage_read_at_ = seen_.now;
  seen_.usage = meter_.usage();
  seen_.high = read_limit(cgroup_.folder() / kMemoryHigh);
  seen_.allowance = meter_.allowance(seen_.charges.resident);
  seen_.is_host_swap_full = limits::HostSwap::read().is_full();
  limits::wake_oom_waiters(cgroup_, seen_.charges);

  ContainerStats& stats = findings_.stats;
  limits::add_reading(stats, seen_.usage);
  const uint64_t hold = cgroup_.version() == 2 ? seen_.high : cgroup_.limit().value_or(0);
  if (hold < Cgroup::kUnlimited) {
    stats.peak_loan_bytes =
        std::max(stats.peak_loan_bytes,
                 minus_or_zero(std::min(hold, seen_.charges.resident), label_.resident));
  }

  const JobJudge::Verdict verdict = judge_.judge(seen_);
  if (verdict != JobJudge::Verdict::kLive && findings_.kill_reason.empty() &&
      cgroup_.signal_all(SIGKILL)) {
    findings_.killed_past_total = verdict == JobJudge::Verdict::kPastTotal;
    findings_.kill_reason =
        findings_.killed_past_total
            ? fmt::format(
                  "killing the container: it uses {} here and elsewhere together, and its total is "
                  "{}",
                  format_size(seen_.usage.needed), format_size(label_.total))
            : fmt::format(
                  "killing the container: memory that is locked, or is the kernel's own, cannot be "
                  "paged, and fills its limit of {}",
                  format_size(label_.resident));
  } else if (!findings_.kill_reason.empty()) {
    cgroup_.signal_all(SIGKILL);  // It may have forked meanwhile.
  }
  return is_busy ? kBusyJobInterval : kQuietJobInterval;
}

}  // namespace spillway::engine
