#pragma once

#include <functional>

#include "container/cgroups/cgroup.h"
#include "limits/usage.h"

namespace spillway::monitor {

// Tells people whether a container has been waiting for swap for a second or more.
class WaitWatch {
 public:
  enum class Wait : uint8_t { kNone, kForRoom, kForAPage };

  struct Circumstances {
    bool is_full = false;           // Even without page cache.
    bool is_short_of_swap = false;  // The kernel holds it back, and the host's swap is full.
    const std::function<bool()>& is_swap_being_read;  // For any container.
  };

  // Once a second, it looks at the threads of a container that has pages out and has got none back.
  Wait follow(const Cgroup& cgroup, const limits::Usage& usage, const Circumstances& seen,
              Instant now);

 private:
  limits::Usage last_;
  Instant had_room_at_ = monotonic_now();
  Instant threads_checked_at_{};
  bool waits_for_a_page_ = false;
};

}  // namespace spillway::monitor
