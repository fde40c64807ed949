#pragma once

#include <functional>

#include "os/event_loop.h"
#include "swap/inheritance.h"

namespace spillway::swap {

// Keeps a second server process waiting, loaded and locked in memory, which takes over when this
// one exits for whatever reason. So a takeover needs no agent, and starts no program.
class Standby {
 public:
  // Both must outlive this.
  Standby(EventLoop& loop, const Inheritance& inheritance);

  // Starts another in its place, from what is now the folder's program, and calls `on_ready` once
  // that one can take over.
  void replace(std::function<void()> on_ready);
  // Ends it, so that nothing takes over.
  void dismiss();

 private:
  void start();
  Status try_start();
  void check_readiness();

  EventLoop& loop_;
  const Inheritance& inheritance_;
  pid_t pid_ = 0;
  Fd process_;
  std::unique_ptr<EventLoop::Watch> exit_watch_;
  Instant started_at_;
  std::unique_ptr<Timer> restart_;
  std::unique_ptr<Timer> readiness_check_;
  std::function<void()> on_ready_;
};

// Returns once `predecessor`, its parent, serves or has exited. Until then programs are waiting for
// pages, and a standby that prepared itself would take processors from the takeover.
void give_way_to(pid_t predecessor);

// The standby's own part: returns when `predecessor`, its parent, has exited.
Status stand_by_for(pid_t predecessor);

}  // namespace spillway::swap
