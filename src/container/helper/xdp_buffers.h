#pragma once

#include <map>

#include "base/clock.h"
#include "container/helper/call_listener.h"

namespace spillway {

// setsockopt(XDP_UMEM_REG) pins its pages in a way that cannot wait for a pager. This lets such a
// call through once they are in and writable. For one thread, which it may hold up for seconds.
class XdpBuffers {
 public:
  void serve(const CallListener& listener, const CallListener::Call& call);

 private:
  // By thread. A stop withdraws a call, which then comes again, and its pages may never all fit.
  std::map<pid_t, Instant> deadlines_;
};

}  // namespace spillway
