#pragma once

#include "os/worker.h"
#include "pager/eviction/splices.h"
#include "pager/limit/attach_gate.h"
#include "pager/process/helper/call_ban.h"
#include "pager/process/helper/ring_restrictor.h"
#include "pager/process/helper/xdp_buffers.h"

namespace spillway::pager {

// Takes the calls that the container's filter refers to the pager, and hands each to the part that
// deals with it. To add one, list it in call_ban.cc and give it a case in dispatch().
class Referrals {
 public:
  // Takes its helper out of a process, if it has one. It may block.
  using HelperRemover = std::function<void(pid_t process)>;

  // `listener` is what call_ban gave when it set the filter. The others must outlive this.
  Referrals(Fd listener, Tracer& tracer, Splices& splices, AttachGate& gate,
            HelperRemover remove_helper, XdpBuffers::EvictionPauser pause_eviction);
  ~Referrals();

  // A process can have only one listener, so its helper has to use this one too.
  CallListener& listener() { return listener_; }

 private:
  void dispatch(const CallListener::Call& call);
  void let_through_without_helper(const CallListener::Call& call);
  void let_through_between_stops(const CallListener::Call& call);
  // Has the worker run `serve`, unless too many calls wait for that.
  void enqueue(const CallListener::Call& call, std::function<void()> serve);

  Tracer& tracer_;
  Splices& splices_;
  AttachGate& gate_;
  const HelperRemover remove_helper_;
  RingRestrictor ring_restrictor_;
  XdpBuffers xdp_buffers_;
  std::mutex mutex_;  // For the next two.
  size_t queued_ = 0;
  std::unique_ptr<Worker> worker_ = std::make_unique<Worker>("referred-calls");  // Null at the end.
  CallListener listener_;
};

}  // namespace spillway::pager
