#include "pager/limit/usage_poller.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/size.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr int64_t kFastestBytesPerMicrosecond = 16'000;
constexpr Duration kShortestSleep = 500us;
constexpr Duration kIdleAfter = 1s;
constexpr Duration kIdleSleep = 50ms;
constexpr Duration kIdleLongest = 250ms;
// Each threshold takes the kernel some milliseconds to set, which a short command should not pay.
constexpr Duration kArmAfter = 50ms;
// The kernel gives a few pages back long after a container has gone idle.
constexpr int64_t kStragglingBytes = 256 * kKiB;
constexpr size_t kMostSettings = 64;

}  // namespace

UsagePoller::UsagePoller(const Cgroup& cgroup)
    : cgroup_(cgroup), event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (auto events = cgroup.open_events()) {
    throttling_ = *std::move(events);
  }
}

// Thresholds cannot be taken back, but a stale one only wakes the LimitMonitor for nothing.
void UsagePoller::arm(const MemoryBudget::Reading& reading) {
  if (arming_.valid()) {
    if (arming_.wait_for(0s) != std::future_status::ready) {
      return;
    }
    const auto [setting, succeeded] = arming_.get();
    armed_[setting] = succeeded;
  }
  const Setting setting{reading.limit, reading.usual_watermarks.reserve};
  if (armed_.contains(setting) || armed_.size() >= kMostSettings) {
    return;
  }
  arming_ = start_task("thresholds", [this, setting, reading, first = armed_.empty()] {
    const MemoryBudget::Watermarks& watermarks = reading.usual_watermarks;
    bool armed = !first || cgroup_.notify_of_reclaim(event_);
    for (const int64_t free :
         {watermarks.alarm, watermarks.throttle, watermarks.registration, watermarks.attach}) {
      armed = armed && cgroup_.notify_at(reading.limit - free, event_);
    }
    return std::pair(setting, armed);
  });
}

Duration UsagePoller::safe_sleep(const MemoryBudget::Reading& reading, Instant now) const {
  const MemoryBudget::Watermarks& watermarks = reading.watermarks;
  const auto thresholds = armed_.find({reading.limit, watermarks.reserve});
  const bool armed = thresholds != armed_.end() && thresholds->second;
  const bool idle = now - changed_at_ > kIdleAfter;
  // Thresholds count page cache, so with much of that they have been crossed long ago.
  const bool thresholds_tell = reading.limit - reading.usage > watermarks.alarm &&
                               reading.usage + reading.free - reading.limit < watermarks.reserve;
  if (armed && (thresholds_tell || (idle && reading.free > watermarks.alarm))) {
    return Duration::max();
  }
  const int64_t next_level =
      reading.free > watermarks.attach ? watermarks.attach : watermarks.alarm;
  const std::chrono::microseconds to_next((reading.free - next_level) /
                                          kFastestBytesPerMicrosecond);
  return std::max<Duration>(to_next, idle && throttling_ ? kIdleSleep : kShortestSleep);
}

void UsagePoller::wait(const MemoryBudget::Reading& reading, Duration at_most) {
  if (!changes_) {
    changes_.emplace(cgroup_);
    return;  // The limit may have changed before that.
  }
  const Instant now = monotonic_now();
  if (const int64_t shrunk = std::exchange(last_usage_, reading.usage) - reading.usage;
      shrunk < 0 || shrunk > kStragglingBytes || reading.excess > 0) {
    changed_at_ = now;
  }
  if (cgroup_.version() == 1 && now - started_at_ > kArmAfter && reading.excess == 0) {
    arm(reading);
  }
  const Duration quiet_for = now - changed_at_;
  const Duration sleep =
      std::min(safe_sleep(reading, now), std::clamp(quiet_for / 4, at_most, kIdleLongest));
  const timespec timeout{sleep / 1s, (sleep % 1s).count()};
  std::array waits = {pollfd{event_.get(), POLLIN}, pollfd{throttling_.get(), POLLPRI},
                      pollfd{changes_->fd().get(), POLLIN}};
  ::ppoll(waits.data(), waits.size(), &timeout, nullptr);
  if (eventfd_t count = 0; waits[0].revents != 0) {
    ::eventfd_read(event_.get(), &count);
  }
  if (waits[2].revents != 0) {
    changes_->clear();
  }
  if (char first = 0; waits[1].revents != 0 && ::pread(throttling_.get(), &first, 1, 0) < 0) {
    throttling_ = Fd();  // The cgroup has been removed.
  }
}

void UsagePoller::interrupt() const {
  ::eventfd_write(event_.get(), 1);
}

}  // namespace spillway::pager
