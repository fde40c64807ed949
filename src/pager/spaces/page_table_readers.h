#pragma once

#include <atomic>

#include "base/clock.h"
#include "container/procfs.h"

namespace spillway::pager {

// Whether a process has been seen to have /proc/PID/pagemap open. There a page looks empty between
// its eviction and its marker, so such a process is stopped meanwhile. Thread-safe.
class PageTableReaders {
 public:
  // It looks as often as it can afford to.
  bool has_any(pid_t process) {
    constexpr int kRestOverWork = 20;
    if (const Instant start = monotonic_now(); !seen_ && start >= next_look_.load()) {
      seen_ = has_descriptor(live_thread_of(process).value_or(process), "/pagemap") || seen_;
      next_look_ = start + (monotonic_now() - start) * kRestOverWork;
    }
    return seen_;
  }

 private:
  std::atomic<bool> seen_ = false;
  std::atomic<Instant> next_look_{};
};

}  // namespace spillway::pager
