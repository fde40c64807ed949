#include "pager/limit/brake.h"

#include "container/procfs.h"

namespace spillway::pager {
namespace {

// Until there is a census, growth counts as unseen for one or two of these.
constexpr Duration kGrowthWindow = 5ms;
constexpr int64_t kNegligibleGrowth = 2 * kMiB;

}  // namespace

void Brake::consider(const Room::Reading& reading, Instant now) {
  note_growth(reading, now);
  if (census_.starved()) {
    release();
    return;
  }
  if (reading.free < reading.levels.brake || outrun(reading)) {
    if (!applied()) {
      services_.room.be_wary();
    }
    hold_growing_processes(reading);
  } else if (reading.free > reading.levels.admit && census_.settled() >= awaited_census_) {
    release();
  }
}

void Brake::release() {
  shield_.reset();
  holds_.clear();
}

bool Brake::census_overdue(const Room::Reading& reading) const {
  return reading.free < reading.levels.alarm || applied() ||
         (reading.free < reading.levels.watch && unseen_growth_ > reading.levels.reserve / 8);
}

void Brake::note_growth(const Room::Reading& reading, Instant now) {
  // Each stretch of growth is forgotten when the first census to begin after it has finished.
  if (growth_.empty() || growth_.back().census != census_.begun() + 1 ||
      now - growth_.back().since > kGrowthWindow) {
    growth_.push_back({census_.begun() + 1, now});
  }
  if (previous_ && previous_->limit == reading.limit) {
    const int64_t growth =
        previous_->unpromised() - reading.unpromised() - (reading.admitted - previous_->admitted);
    growth_.back().bytes = std::max<int64_t>(growth_.back().bytes + growth, 0);
  }
  previous_ = reading;
  const bool far = reading.free > reading.levels.adopt;
  std::erase_if(growth_, [&](const Growth& stretch) {
    return stretch.census <= census_.finished() || (far && now - stretch.since > 2 * kGrowthWindow);
  });
  unseen_growth_ = -services_.room.allowance();
  for (const Growth& stretch : growth_) {
    unseen_growth_ += stretch.bytes;
  }
}

// As much again may come before a census has caught up, and before the threads have finished their
// system calls; and it takes that much longer for each process that has still to be adopted.
bool Brake::outrun(const Room::Reading& reading) const {
  if (unseen_growth_ < kNegligibleGrowth || reading.free > reading.levels.far) {
    return false;
  }
  const auto strangers = std::ssize(services_.cgroup.processes()) - census_.adopted();
  return unseen_growth_ * (3 + 2 * std::max<int64_t>(strangers - 1, 0)) > reading.free;
}

void Brake::hold_growing_processes(const Room::Reading& reading) {
  const std::map<pid_t, uint64_t> before = std::exchange(page_faults_, {});
  for (const pid_t process : services_.cgroup.processes()) {
    const auto stat = holds_.contains(process) ? std::nullopt : process_stat(process);
    if (!stat) {
      continue;
    }
    page_faults_[process] = stat->page_faults;
    const auto known = before.find(process);
    // A process that waits in the kernel for memory shows no new faults, yet would take the first
    // that it could get.
    if (known == before.end() || known->second != stat->page_faults ||
        reading.free <= reading.levels.exhausted) {
      holds_.emplace(process,
                     services_.tracer.begin_hold(process, "until there is room under the limit"));
      awaited_census_ = census_.begun() + 1;
      ++services_.tally.brakings;
    }
  }
  // A hold does not stop a system call that has begun, and one call can take any amount.
  if (shield_) {
    shield_->extend();
  } else if (applied() && services_.cgroup.version() == 2) {
    shield_.emplace(services_.cgroup);
  }
  for (const auto& [process, hold] : holds_) {
    hold.wait_until_begun();
  }
}

}  // namespace spillway::pager
