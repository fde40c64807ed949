#include "pager/limit/throttle.h"

#include "container/procfs.h"

namespace spillway::pager {
namespace {

// Far from the limit, where there are no scans, growth is remembered for one or two of these.
constexpr Duration kGrowthWindow = 5ms;
constexpr int64_t kNegligibleGrowth = 2 * kMiB;

// While a child of vfork stands still, its parent can be neither stopped nor attached to. So it is
// left to run, unless it uses more memory than it takes to start a program.
bool is_about_to_exec(pid_t process, const TaskStat& stat) {
  constexpr uint64_t kMostFaultsBeforeExec = 128;
  return stat.page_faults < kMostFaultsBeforeExec && share_memory(process, stat.parent);
}

}  // namespace

void Throttle::consider(const MemoryBudget::Reading& reading, Instant now) {
  note_growth(reading, now);
  if (shield_ && shield_->is_gone(now)) {
    shield_.reset();
  }
  const MemoryBudget::Reserve reserve = budget_.reserve();
  if (cgroup_.version() == 2 && reserve == MemoryBudget::Reserve::kLent) {
    hold_at_limit(reading);
    return;
  }
  if (reserve != MemoryBudget::Reserve::kKept && scanner_.starved()) {
    release();
    return;
  }
  if (reading.free < reading.watermarks.throttle || growth_outruns_scans(reading)) {
    if (!applied()) {
      budget_.enlarge_reserve();
    }
    stop_growing_processes(reading);
  } else if (reading.free > reading.watermarks.admit && scanner_.settled() >= awaited_scan_) {
    release();
  } else if (shield_ && !shield_->is_raised()) {
    shield_->lower(now);
  }
}

// The pages that a debugger holds can leave later, so the container must wait at its limit, as the
// kernel has it do on cgroup v1. On v2 it would kill.
void Throttle::hold_at_limit(const MemoryBudget::Reading& reading) {
  raise_shield();
  // With any more room than this, the evictor would not make a stopped debugger let go.
  if (reading.free < reading.watermarks.exhausted) {
    stop_growing_processes(reading);
  } else {
    stops_.clear();
  }
}

void Throttle::raise_shield() {
  if (shield_) {
    shield_->extend();
  } else {
    shield_.emplace(cgroup_);
  }
}

void Throttle::release() {
  if (shield_) {
    shield_->lower(monotonic_now());
  }
  stops_.clear();
}

bool Throttle::scan_overdue(const MemoryBudget::Reading& reading) const {
  return reading.free < reading.watermarks.alarm || applied() ||
         (reading.free < reading.watermarks.registration &&
          unseen_growth_ > reading.watermarks.reserve / 8);
}

void Throttle::note_growth(const MemoryBudget::Reading& reading, Instant now) {
  // Each stretch of growth is forgotten when the first scan to begin after it has finished.
  if (growth_.empty() || growth_.back().scan != scanner_.begun() + 1 ||
      now - growth_.back().since > kGrowthWindow) {
    growth_.push_back({scanner_.begun() + 1, now});
  }
  if (previous_ && previous_->limit == reading.limit) {
    const int64_t growth =
        previous_->unpromised() - reading.unpromised() - (reading.admitted - previous_->admitted);
    growth_.back().bytes = std::max<int64_t>(growth_.back().bytes + growth, 0);
  }
  previous_ = reading;
  const bool far = reading.free > reading.watermarks.attach;
  std::erase_if(growth_, [&](const Growth& stretch) {
    return stretch.scan <= scanner_.finished() || (far && now - stretch.since > 2 * kGrowthWindow);
  });
  unseen_growth_ = -budget_.allowance();
  for (const Growth& stretch : growth_) {
    unseen_growth_ += stretch.bytes;
  }
}

// As much again may come before a scan has caught up, and before the threads have finished their
// system calls; and it takes that much longer for each process that the pager has yet to attach to.
bool Throttle::growth_outruns_scans(const MemoryBudget::Reading& reading) const {
  if (unseen_growth_ < kNegligibleGrowth || reading.free > reading.watermarks.far) {
    return false;
  }
  const auto unattached = std::ssize(cgroup_.processes()) - scanner_.attached();
  return unseen_growth_ * (3 + 2 * std::max<int64_t>(unattached - 1, 0)) > reading.free;
}

void Throttle::stop_growing_processes(const MemoryBudget::Reading& reading) {
  const std::map<pid_t, uint64_t> before = std::exchange(page_faults_, {});
  for (const pid_t process : cgroup_.processes()) {
    const auto stat = stops_.contains(process) ? std::nullopt : process_stat(process);
    if (!stat || is_about_to_exec(process, *stat)) {
      continue;
    }
    page_faults_[process] = stat->page_faults;
    const auto known = before.find(process);
    // A process that waits in the kernel for memory shows no new faults, yet would take the first
    // that it could get.
    if (known == before.end() || known->second != stat->page_faults ||
        reading.free <= reading.watermarks.exhausted) {
      stops_.emplace(process, tracer_.begin_stop(process, "until there is room under the limit"));
      awaited_scan_ = scanner_.begun() + 1;
      ++counters_.throttle_stops;
    }
  }
  // A ptrace stop does not end a system call that has begun, and one call can take any amount.
  if (applied() && cgroup_.version() == 2) {
    raise_shield();
  }
  for (const auto& [process, stop] : stops_) {
    stop.wait_until_begun();
  }
}

}  // namespace spillway::pager
