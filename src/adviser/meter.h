#pragma once

#include "adviser/usage.h"
#include "container/cgroups/cgroup.h"
#include "control/container_status.h"

namespace spillway::adviser {

// Reads a cgroup's counters of memory and swap, on either version. One that has been removed reads
// as zeros. The cgroup must outlive it.
class Meter {
 public:
  static Result<Meter> open(const Cgroup& cgroup);

  Charges charges() const;
  Usage usage() const;

 private:
  explicit Meter(const Cgroup& cgroup) : cgroup_(cgroup) {}

  const Cgroup& cgroup_;
  Fd swap_;  // On version 1 it counts memory and swap together.
  Fd oom_control_;
  Fd kernel_memory_;  // Like the last, only on version 1.
};

// Brings the counters and the peaks up to date with a new reading.
void add_reading(ContainerStats& stats, const Usage& usage);

}  // namespace spillway::adviser
