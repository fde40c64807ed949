#pragma once

#include "protocol/cluster.h"
#include "sim/cluster/container.h"

namespace spillway::sim {

// Twenty terabytes do not fit in one process, so each page stands for 2 MiB and is 16 bytes long.
// Slabs, leases, connections and control messages are as many as in the real fleet. Every size and
// rate that the donor and volume are given is divided by kScale; time is not.
constexpr uint64_t kBytesAPage = 2 * kMiB;
constexpr uint64_t kScale = kBytesAPage / kStampSize;

constexpr uint64_t scaled_down(uint64_t real_bytes) {
  return real_bytes / kScale;
}

// In the units of the report: 10^9 real bytes.
constexpr double gigabytes(uint64_t scaled_bytes) {
  return static_cast<double>(scaled_bytes) * kScale / 1e9;
}

}  // namespace spillway::sim
