#pragma once

#include <list>
#include <memory>

#include "control/messages.h"
#include "volume/obituary.h"

namespace spillway {

// Has the slabs of this host's dead borrowers deleted at once, instead of parked.
class Undertaker {
 public:
  Undertaker(EventLoop& loop, const Environment& env) : loop_(loop), env_(env) {}

  // The borrower has hung up. That alone proves nothing, and an obituary for a living volume would
  // destroy its pages, so one is sent only if the process is then seen to exit.
  void attend(pid_t pid, Enrolment enrolment, ClusterSecrets secrets);

 private:
  struct Case {
    Enrolment enrolment;
    ClusterSecrets secrets;
    Fd process;
    std::unique_ptr<EventLoop::Watch> exit;
    std::unique_ptr<Timer> give_up;
    std::unique_ptr<Obituary> obituary;
  };

  void announce(std::list<Case>::iterator dead);

  EventLoop& loop_;
  Environment env_;
  std::list<Case> cases_;
};

}  // namespace spillway
