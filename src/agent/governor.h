#pragma once

#include <optional>

#include "os/memory_gauge.h"

namespace spillway {

// Decides how much a host can afford to lend. Policy only: it reads nothing and frees nothing.
//
// Two things keep it from flapping. It reclaims when available memory falls below the headroom, but
// lends only down to one and a half times that, so lending alone never causes a reclaim. And after
// a shortage it offers nothing more until a whole calm period has passed.
class Governor {
 public:
  struct Settings {
    std::optional<uint64_t> headroom;  // By default, a twentieth of the memory.
    uint32_t pressure_percent = 10;    // The share of time stalled that is too much; 0 is off.
    Duration calm_period = 30s;
    // Counts active page cache as used, as the kubelet does, so that lending cannot make it evict
    // pods. Off because the kernel can drop that cache, and the offer shrinks: from 4,199 MiB to
    // 2,977 on a node of 6 GiB. Turn it on for a Kubernetes node. See journal/kubernetes.md.
    bool keep_active_cache = false;
  };

  enum class Shortage : uint8_t { kNone, kLowMemory, kPressure };

  struct Verdict {
    uint64_t affordable;  // Less than what is lent only in a shortage.
    Shortage shortage;
  };

  explicit Governor(const Settings& settings) : settings_(settings) {}

  // `untouched` is the part of `lent` that was not yet resident, before `memory` was read.
  Verdict assess(Instant now, const MemoryReading& memory, uint64_t lent, uint64_t untouched = 0);

 private:
  struct Sample {
    Instant at;
    Duration stalled;
  };

  bool stalled_too_long(Instant now, Duration stalled);

  Settings settings_;
  std::optional<Sample> window_start_;
  Instant calm_from_{};
  uint64_t affordable_ = UINT64_MAX;
};

}  // namespace spillway
