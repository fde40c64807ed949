#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <shared_mutex>

#include "base/clock.h"
#include "pager/process/helper/call_listener.h"

namespace spillway {

// setsockopt(XDP_UMEM_REG) pins its pages in a way that cannot wait for a pager. This lets such a
// call through once they are in and writable. For one thread, which it may hold up for seconds.
class XdpBuffers {
 public:
  // No page leaves while the lock is held. It may block.
  using EvictionPauser = std::function<std::unique_lock<std::shared_timed_mutex>()>;

  explicit XdpBuffers(EvictionPauser pause_eviction) : pause_eviction_(std::move(pause_eviction)) {}

  void serve(const CallListener& listener, const CallListener::Call& call);

 private:
  const EvictionPauser pause_eviction_;
  // By thread. A stop withdraws a call, which then comes again, and its pages may never all fit.
  std::map<pid_t, Instant> deadlines_;
};

}  // namespace spillway
