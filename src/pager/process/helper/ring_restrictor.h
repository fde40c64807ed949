#pragma once

#include <linux/io_uring.h>

#include <vector>

#include "pager/process/helper/call_listener.h"
#include "pager/process/tracing/tracer.h"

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
  // The tracer must outlive this.
  explicit RingRestrictor(Tracer& tracer) : tracer_(tracer) {}

  // It may block. One thread at a time may call it.
  void serve(CallListener& listener, const CallListener::Call& call);

 private:
  Tracer& tracer_;
  std::vector<io_uring_restriction> allowed_;
};

}  // namespace spillway
