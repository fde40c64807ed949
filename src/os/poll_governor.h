#pragma once

#include <algorithm>
#include <array>

#include "env/clock.h"

namespace spillway {

// Decides when a thread that has run out of work should poll instead of sleeping. Waking a
// sleeping core costs several round trips, so polling pays while requests come close together,
// unless others keep the core busy: a sleeper is woken ahead of them, but a poller waits its turn.
class PollGovernor {
 public:
  // An urgent request has just turned up. The poll that follows is as long as would have paid best
  // after the last few dozen, which may be no time at all.
  void note_demand(Instant now, Waiter waiter = Waiter::kWholeProgram);
  // An urgent request has just been sent, and its reply is a round trip away.
  void expect_reply(Instant now);
  // No such request is left unanswered.
  void expect_no_reply() { reply_by_ = {}; }
  // Between polls the thread offers its processor to others, and this time it was away for `away`.
  void note_yield(Instant now, Duration away);
  // A poll has found nothing. If it took long, others had the core meanwhile: they need not wait
  // for a yield, and one seldom helps those in another scheduling group.
  void note_empty_poll(Instant now, Duration took);
  // Nobody can take the core from a real-time thread, so its polls are never slow. It has polled in
  // vain for this long, and then slept. If work came at once, it came from whoever got the core.
  // If a reply was awaited, polling for it is useless at best.
  void note_real_time_sleep(Instant now, Duration polled, Duration slept);

  bool should_poll(Instant now) const {
    return now < std::max(poll_until_, reply_by_) && now >= rest_until_;
  }
  bool should_yield(Instant now) const { return now >= next_yield_; }

 private:
  struct Candidate {
    Duration length;
    Duration profit{};  // A moving average, for each request.
  };

  void note_contention(Instant now, Duration length);

  std::array<Candidate, 7> candidates_{{{0us}, {30us}, {60us}, {120us}, {240us}, {480us}, {960us}}};
  Instant last_demand_{};
  Instant poll_until_{};
  Instant reply_by_{};

  Instant next_yield_{};
  Instant window_start_{};
  Duration away_{};  // Since window_start_.
  Instant rest_until_{};
  Duration rest_{};
};

}  // namespace spillway
