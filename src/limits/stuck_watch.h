#pragma once

#include <optional>

#include "base/clock.h"
#include "limits/usage.h"

namespace spillway::limits {

// Tells a container that waits for slow swap from one that is stuck: it keeps asking for memory,
// and none of its pages can leave, because it has used up its allowance, or they are locked, or may
// not be swapped. Waiting does not help that one. Under a margin it is stuck as well if it has
// no allowance left, and gets memory only by dropping its files. It makes no system call.
class StuckWatch {
 public:
  struct Reading {
    Instant now;
    Charges charges;
    Usage usage;
    uint64_t high = 0;       // Cgroup v2's memory.high. Unlimited on v1.
    uint64_t allowance = 0;  // What its cgroup lets it have in swap, at its present resident size.
    bool is_host_swap_full = false;  // That is no fault of this container's, so it waits.
    bool has_margin = false;         // Its memory.high is ours, and withholds some of its limit.
  };

  // For how long it has been stuck.
  Duration follow(const Reading& reading);

  static bool has_used_up_allowance(const Reading& reading);

  // Whether the kernel is holding it back, for whatever reason.
  bool is_held_back() const { return is_held_back_; }

 private:
  Duration follow_margin(const Reading& reading, bool was_throttled_again);

  bool is_held_back_ = false;
  uint64_t throttlings_ = 0;
  uint64_t swapped_ = 0;  // When pages last moved.
  std::optional<Instant> first_refusal_;
  Instant last_refusal_{};
  Instant first_reclaim_{};  // Of an unbroken run at its margin, with its allowance used up.
  Instant last_reclaim_{};
};

}  // namespace spillway::limits
