#pragma once

#include <cstdint>

#include "base/clock.h"
#include "os/file.h"

namespace spillway {

struct MemoryReading {
  uint64_t total = 0;
  uint64_t free = 0;
  uint64_t available = 0;       // What is free, plus the page cache that could be dropped.
  Duration stalled{};           // For how long, ever, some task has waited for memory.
  uint64_t inactive_cache = 0;  // The only page cache that the kubelet counts as available.
};

// Reads the host's memory or, unless `cgroup` is empty, that of the cgroup (v1 or v2) in that
// directory. A kernel or cgroup without pressure accounting never stalls.
Result<MemoryReading> read_memory(const Path& cgroup);

}  // namespace spillway
