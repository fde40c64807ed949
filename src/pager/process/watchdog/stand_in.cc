#include "pager/process/watchdog/stand_in.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/fanotify.h>

#include "base/size.h"
#include "container/procfs.h"
#include "os/threads.h"

namespace spillway {
namespace {

using Frozen = PagerRecord::Frozen;

constexpr Duration kShortestWait = 500us;
constexpr Duration kWaitWhileFrozen = 10ms;
constexpr Duration kLongestWait = 250ms;
constexpr int64_t kFastestGrowthPerMillisecond = 16 * kMiB;
// Setting an alarm takes the kernel some milliseconds, which a short command should not pay.
constexpr Duration kSetAlarmAfter = 50ms;

// As the pager's own alarm: a running pager keeps more than this free.
uint64_t alarm_room(uint64_t limit) {
  return std::min(std::max(32 * kMiB, limit / 64), limit / 4) * 5 / 8;
}

// Becomes readable at the file's next write. Unlike inotify, it takes no O_TRUNC for one.
Fd watch_writes_to(const Path& file) {
  Fd events(::fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY | O_CLOEXEC));
  ::fanotify_mark(events.get(), FAN_MARK_ADD, FAN_MODIFY, AT_FDCWD, file.c_str());
  return events;
}

}  // namespace

bool is_stopped(pid_t process) {
  const auto stat = thread_stat(process);
  return stat && (stat->state == 'T' || stat->state == 't');
}

StandIn::StandIn(const Cgroup& cgroup, const PagerRecord& record, pid_t pager)
    : cgroup_(cgroup), record_(record), pager_(pager), freezer_(cgroup) {
  if (cgroup.version() == 1) {
    changes_.emplace(cgroup);
  } else if (Result<Fd> events = cgroup.open_events()) {
    alarm_ = *std::move(events);
  }
}

void StandIn::serve(const Fd& pager_handle) {
  const bool v2 = cgroup_.version() == 2;
  for (bool has_died = false; !has_died;) {
    const bool stopped = is_stopped(pager_);
    review(stopped, monotonic_now());
    const bool has_alarm = v2 || keep_alarm_set();
    Duration wait = shield_ || record_->frozen != Frozen::kNo ? kWaitWhileFrozen : kLongestWait;
    if (record_->frozen == Frozen::kNo && (stopped || !has_alarm)) {
      const std::chrono::milliseconds safe(room_above_alarm() / kFastestGrowthPerMillisecond);
      wait = std::clamp<Duration>(safe, kShortestWait, kWaitWhileFrozen);
    }
    std::array waits = {
        pollfd{pager_handle.get(), POLLIN},
        pollfd{alarm_.get(), static_cast<short>(v2 ? POLLPRI : POLLIN)},
        pollfd{changes_ ? changes_->fd().get() : -1, POLLIN},
        pollfd{record_->frozen == Frozen::kYes ? freeze_writes_.get() : -1, POLLIN}};
    const timespec timeout{.tv_nsec = wait.count()};
    ::ppoll(waits.data(), waits.size(), &timeout, nullptr);
    has_died = waits[0].revents != 0;
    if (uint64_t any = 0; waits[1].revents != 0 && (v2 ? ::pread(alarm_.get(), &any, 1, 0)
                                                       : ::eventfd_read(alarm_.get(), &any)) < 0) {
      alarm_ = Fd();  // The cgroup has been removed.
    }
    if (waits[2].revents != 0) {
      changes_->clear();
    }
    record_.leave_owners_pause();
  }
  thaw();
}

void StandIn::review(bool stopped, Instant now) {
  cannot_freeze_ &= stopped;
  if (stopped) {
    stopped_at_ = now;
    if (record_->frozen == Frozen::kNo && !cannot_freeze_ && room_above_alarm() < 0) {
      freeze();
    }
    return;
  }
  // The pager may be busy with something that a frozen process holds up.
  const bool overdue = now - stopped_at_ > kTakeOverWithin;
  if (overdue) {
    thaw();
  }
  // Not as soon as it is thawed: a large call may still be running.
  if (shield_ && record_->frozen == Frozen::kNo && (overdue || room_above_alarm() > 0)) {
    shield_.reset();
    record_->shielded = false;
    freeze_writes_.reset();
  }
}

void StandIn::thaw() {
  record_.leave_owners_pause();
  if (record_->frozen != Frozen::kNo) {
    freezer_.thaw();
    record_->frozen = Frozen::kNo;
  }
}

int64_t StandIn::room_above_alarm() const {
  const uint64_t limit = cgroup_.limit().value_or(Cgroup::kUnlimited);
  const MemoryBreakdown kinds = cgroup_.breakdown();
  const uint64_t code = std::min(minus_or_zero(kinds.mapped_cache, kinds.shared), limit / 16);
  const uint64_t used = minus_or_zero(cgroup_.usage(), minus_or_zero(kinds.page_cache, code));
  return static_cast<int64_t>(limit - alarm_room(limit)) - static_cast<int64_t>(used);
}

void StandIn::freeze() {
  if (cgroup_.version() == 2 && cgroup_.is_frozen()) {
    return;  // It is not ours to thaw.
  }
  record_->frozen = Frozen::kUnderWay;
  cannot_freeze_ = !freezer_.freeze();
  if (cannot_freeze_) {
    return thaw();
  }
  if (cgroup_.version() == 2) {
    // Closing takes milliseconds, so the shield goes up first.
    const Fd earlier =
        std::exchange(freeze_writes_, watch_writes_to(cgroup_.path() / "cgroup.freeze"));
    record_->freeze_writes = freeze_writes_.get();
    record_->shielded = true;
    shield_ ? shield_->extend() : (void)shield_.emplace(cgroup_);
  }
  record_->frozen = Frozen::kYes;
}

// Whether the alarm is set for the limit as it is now. Closing an eventfd ends its thresholds.
bool StandIn::keep_alarm_set() {
  if (next_alarm_.valid() && next_alarm_.wait_for(0s) == std::future_status::ready) {
    alarm_ = next_alarm_.get();
  }
  const uint64_t limit = cgroup_.limit().value_or(Cgroup::kUnlimited);
  const Instant now = monotonic_now();
  if (std::exchange(last_limit_, limit) != limit) {
    limit_changed_at_ = now;
  }
  if (limit != alarm_limit_ && !next_alarm_.valid() && now - limit_changed_at_ > kSetAlarmAfter) {
    alarm_limit_ = limit;
    next_alarm_ = start_task("alarm", [this, limit] {
      Fd event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
      // Thresholds count page cache, so with much of that they have been crossed long ago.
      (void)cgroup_.notify_of_reclaim(event);
      for (const uint64_t room : {alarm_room(limit), alarm_room(limit) / 2}) {
        (void)cgroup_.notify_at(limit - room, event);
      }
      return event;
    });
  }
  return limit == alarm_limit_ && !next_alarm_.valid();
}

}  // namespace spillway
