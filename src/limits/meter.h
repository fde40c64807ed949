#pragma once

#include "container/cgroups/cgroup.h"
#include "control/container_status.h"
#include "limits/usage.h"

namespace spillway::limits {

// Reads a cgroup's counters of memory and swap, on either version. One that has been removed reads
// as zeros. The cgroup must outlive it.
class Meter {
 public:
  static Result<Meter> open(const Cgroup& cgroup);

  Charges charges() const;
  Usage usage() const;

  // What the cgroup's own files let it have in swap, while it has this much resident.
  uint64_t allowance(uint64_t resident) const;

 private:
  explicit Meter(const Cgroup& cgroup) : cgroup_(cgroup) {}

  const Cgroup& cgroup_;
  Fd swap_;           // On version 1 it counts memory and swap together.
  Fd events_;         // Where it shows that the kernel has held the cgroup back.
  Fd kernel_memory_;  // Only on version 1.
};

// The host's swap, in bytes.
struct HostSwap {
  uint64_t size = 0;
  uint64_t free = 0;

  static HostSwap read();

  // Nothing leaves before it must, once the last eighth is reached.
  uint64_t left_before_shortage() const { return minus_or_zero(free, size / 8); }
  bool is_full() const { return free < 4 * kMiB; }
};

// Brings the counters and the peaks up to date with a new reading.
void add_reading(ContainerStats& stats, const Usage& usage);

}  // namespace spillway::limits
