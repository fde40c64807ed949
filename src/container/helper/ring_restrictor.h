#pragma once

#include <linux/io_uring.h>

#include <memory>
#include <mutex>
#include <vector>

#include "container/helper/call_listener.h"
#include "container/tracing/tracer.h"
#include "os/worker.h"

namespace spillway {

// Lets a container use io_uring, except for IORING_OP_MADVISE, which fails with EACCES. That
// operation could install a guard, and so discard pages behind the pager's back.
//
// A ring can be restricted only if it is made disabled. So the filter of call_ban.h refers every
// io_uring_setup here, and the calling thread is stopped and made to set up a disabled ring, which
// is restricted and then enabled. Where that cannot be done, the call fails with ENOSYS. The
// restriction stays with the ring, and its operations never pass through the pager.
class RingRestrictor {
 public:
  // `listener` is that filter's. The tracer must outlive this.
  RingRestrictor(Fd listener, Tracer& tracer);
  ~RingRestrictor();

  // A process can have only one listener, so its helper has to use this one too.
  CallListener& listener() { return listener_; }

 private:
  void enqueue(const CallListener::Call& call);
  void serve(const CallListener::Call& call);

  Tracer& tracer_;
  std::vector<io_uring_restriction> allowed_;  // Only the worker touches this.
  std::mutex mutex_;                           // For the next two.
  size_t queued_ = 0;
  std::unique_ptr<Worker> worker_ = std::make_unique<Worker>("ring-setup");  // Null when closing.
  CallListener listener_;
};

}  // namespace spillway
