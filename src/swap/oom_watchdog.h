#pragma once

#include <atomic>

#include "base/result.h"
#include "swap/oom_victims.h"

namespace spillway::swap {

// Turns the hang of a host that is out of memory into a kill.
//
// A page leaves only if the network has memory. Without it, every thread that reclaims ends up
// waiting for the swap device, and so none gets as far as the kernel's OOM killer. One thread here
// keeps asking for a page, as any program might but without waiting for swap. Another kills when
// that has had none for seconds. So donors that are slow or silent cause no kill while the host has
// memory, or page cache to drop. See journal/host-out-of-memory.md.
class OomWatchdog {
 public:
  static constexpr const char* kThreadName = "oom-watchdog";

  // Call it after become_able_to_serve_swap(). The object must last until the process exits.
  Status start();
  // It kills nothing before this, so that a server and its standby do not kill one process each.
  void arm() { is_armed_ = true; }

 private:
  [[noreturn]] void keep_allocating();
  [[noreturn]] void watch();

  Fd meminfo_;
  Fd trial_file_;
  OomVictims victims_;
  std::atomic<bool> is_armed_ = false;
  std::atomic<bool> has_allocated_ = false;
  std::atomic<bool> has_killed_ = false;
  std::atomic<uint64_t> available_bytes_ = 0;
};

}  // namespace spillway::swap
