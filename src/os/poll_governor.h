#pragma once

#include "base/clock.h"

namespace spillway {

// Decides when a thread that has run out of work should poll instead of sleeping. Waking a
// sleeping core costs several round trips, so polling pays while requests come close together,
// unless others keep the core busy: a sleeper is woken ahead of them, but a poller waits its turn.
class PollGovernor {
 public:
  // Urgent work has just turned up.
  void note_demand(Instant now);
  // Between polls the thread offers its processor to others, and this time it was away for `away`.
  void note_yield(Instant now, Duration away);

  bool should_poll(Instant now) const { return now < poll_until_ && now >= rest_until_; }

 private:
  Instant last_demand_{};
  Instant poll_until_{};
  int streak_ = 0;  // Rises with each demand that a long poll would have caught.

  Instant window_start_{};
  Duration away_{};  // Since window_start_.
  Instant rest_until_{};
  Duration rest_{};
};

}  // namespace spillway
