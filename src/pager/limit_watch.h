#pragma once

#include <thread>

#include "pager/room.h"

namespace spillway::pager {

// Tells the warden when to look again: soon enough to catch the fastest growth, yet seldom while
// the container is idle or far from its limit.
class LimitWatch {
 public:
  explicit LimitWatch(const Cgroup& cgroup);
  ~LimitWatch();

  // Sleeps until the container's room may have fallen to the next level, or for `at_most`.
  void wait(const Room::Reading& reading, Duration at_most);
  // Ends the current wait, or else the next. Thread-safe.
  void interrupt() const;

 private:
  Duration safe_sleep(const Room::Reading& reading, Instant now) const;
  void arm(const Room::Reading& reading);

  const Cgroup& cgroup_;
  Fd event_;
  Fd throttling_;  // Version 2 has this in place of thresholds.
  const Instant started_at_ = monotonic_now();
  int64_t last_usage_ = 0;
  Instant changed_at_{};

  std::thread arming_;
  std::atomic<int64_t> armed_for_limit_ = 0;
  int64_t armed_reserve_ = 0;
};

}  // namespace spillway::pager
