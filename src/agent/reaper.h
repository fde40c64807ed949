#pragma once

#include <list>
#include <memory>

#include "control/messages.h"
#include "volume/release_message.h"

namespace spillway {

// Has the slabs of this host's dead borrowers deleted at once, instead of parked.
class Reaper {
 public:
  Reaper(EventLoop& loop, const Environment& env) : loop_(loop), env_(env) {}

  // The borrower has hung up. That alone proves nothing, and a release message for a living volume
  // would destroy its pages, so one is sent only if the process is then seen to exit.
  void watch_for_exit(pid_t pid, Enrolment enrolment, ClusterSecrets secrets);

 private:
  struct Departed {
    Enrolment enrolment;
    ClusterSecrets secrets;
    Fd process;
    std::unique_ptr<EventLoop::Watch> exit;
    std::unique_ptr<Timer> give_up;
    std::unique_ptr<ReleaseMessage> release_message;
  };

  void release_slabs(std::list<Departed>::iterator dead);

  EventLoop& loop_;
  Environment env_;
  std::list<Departed> departed_;
};

}  // namespace spillway
