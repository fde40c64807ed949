#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace spillway::swap {

// One look at the whole host.
struct HostReading {
  Instant now;
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t mapped_cache_bytes = 0;  // It counts as available, but programs may be using it.
  uint64_t socket_bytes = 0;        // Taken by the sockets of processes that may be killed.
  bool page_outs_wait = false;
  // These only grow.
  uint64_t paged_bytes = 0;        // In either direction, with success.
  uint64_t allocation_stalls = 0;  // For want of the host's memory, not of a cgroup's.
  uint64_t reclaimed_bytes = 0;    // Of any kind: also page cache, zeros, and what zswap took.
  uint64_t kernel_kills = 0;
};

enum class Kill : uint8_t { kNobody, kMostMemory, kMostInSockets };

struct ShortageResponse {
  Kill kill = Kill::kNobody;
  // A kill may soon be needed, so the list of victims must be fresh.
  bool is_short = false;
  // As in WriteTerms.
  uint64_t write_window = UINT64_MAX;
  Duration write_patience = Duration::max();
};

// Decides what is done about a host that is running out of memory. It makes no system call and
// allocates nothing. docs/swap.md states the rules, and journal/host-out-of-memory.md the reasons.
class ShortagePolicy {
 public:
  // Call it several times a second.
  ShortageResponse respond(const HostReading& host);

 private:
  // A time in which the host has wanted memory, and has got little.
  struct Drought {
    HostReading start;
    std::optional<Instant> first_stall;
  };

  Duration follow(Drought& drought, const HostReading& host, bool is_low,
                  uint64_t least_progress) const;
  Kill choose_kill(const HostReading& host);

  HostReading previous_;
  Drought standstill_;
  Drought standstill_beside_cache_;
  Drought crawl_;
  Instant last_stall_ = Instant::min();
  Instant last_exhausted_ = Instant::min();
  Instant last_short_ = Instant::min();
  Instant last_kill_ = Instant::min();
  Instant last_own_kill_ = Instant::min();
};

}  // namespace spillway::swap
