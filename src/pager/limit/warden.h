#pragma once

#include <thread>

#include "pager/limit/brake.h"
#include "pager/limit/limit_watch.h"
#include "pager/limit/overhead.h"

namespace spillway::pager {

// The thread that keeps the container under its limit when it grows in ways that do not pass
// through the pager. It runs at real-time priority if it may, because it is in a race, and
// it waits for nothing that a program or an ordinary thread can hold up.
class Warden {
 public:
  // `engage` is called once, when the container first nears its limit.
  Warden(Services& services, std::function<void()> engage);
  ~Warden();

 private:
  void work();
  Census::Call census_called_for(const Room::Reading& reading) const;
  void follow_limit(Instant now);
  void keep_throttle(const Room::Reading& reading, Instant now);
  void break_deadlock(const Room::Reading& reading, Instant now);
  void give_up_if_hopeless(const Room::Reading& reading, Instant now);

  Services& services_;
  LimitWatch watch_;
  Census census_;
  Brake brake_;
  Overhead overhead_{services_};

  int64_t throttled_from_ = 0;
  Instant throttle_checked_at_{};
  int64_t overdraft_ = 0;
  bool cache_is_stuck_ = false;
  Instant had_room_at_ = monotonic_now();
  Instant had_hope_at_ = monotonic_now();
  uint64_t had_hope_at_sweep_ = 0;
  bool warned_of_shared_memory_ = false;

  std::atomic<bool> closed_ = false;
  std::thread thread_;
};

}  // namespace spillway::pager
