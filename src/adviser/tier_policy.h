#pragma once

#include <cstdint>
#include <span>

#include "base/size.h"

namespace spillway::adviser {

// The most of a container's limit that its compressed pages may take. None of a small one's,
// because some MiB get in between two readings.
uint64_t tier_room(uint64_t limit);

// The host's zswap, in bytes.
struct PoolReading {
  uint64_t size = 0;
  uint64_t held = 0;  // What its pages would take uncompressed, as do all that follow.
  // Since the host started:
  uint64_t stored = 0;
  uint64_t loaded = 0;
  uint64_t written_to_device = 0;
  uint64_t read_from_device = 0;
};

// A container, in bytes.
struct TierUser {
  uint64_t limit = 0;
  uint64_t swapped = 0;              // To zswap or to the device.
  uint64_t evictable = 0;            // See Usage.
  uint64_t compressed = 0;           // Its part of the pool's size.
  bool is_charged_by_kernel = true;  // For that part. Not so on cgroup v1.
  uint64_t unpaid = 0;  // There, how far its limit has yet to come down to make up for it.
};

enum class TierState : uint8_t {
  kClosed,    // Page-outs go to the device. Pages that are in the pool stay until they are touched.
  kOpen,      // They go to the pool.
  kDraining,  // They go to the device, and so does all that is in the pool.
};

// Decides where page-outs go, from a series of readings. It makes no system call.
//
// A compressed page comes back sooner than a remote one, but its room pushes other pages out. So
// the tier is open only while the pages that are leaving shrink enough to pay for that. They leave
// in long runs of one kind, so a sample speaks for those that follow. journal/compressed-tier.md
// has the measurements.
class TierPolicy {
 public:
  TierState decide(const PoolReading& pool, std::span<const TierUser> users);

 private:
  void judge_sample(const PoolReading& pool);
  bool has_gone_stale(const PoolReading& pool);

  bool has_started_ = false;
  bool is_draining_ = false;
  PoolReading sample_from_;
  PoolReading hits_counted_from_;
  uint64_t closed_until_written_ = 0;
};

}  // namespace spillway::adviser
