#pragma once

#include <cstdint>

namespace spillway::readahead {

// How short of memory a container is.
struct Pressure {
  uint64_t swapped_bytes = 0;
  bool is_full = false;  // For each page that comes in, another has to leave.
  // Cgroup v2's `memory.high`. The kernel holds only the container's own threads to that, so
  // whoever fetches for it has to. Zero where the limit is a hard one.
  uint64_t soft_limit = 0;
};

}  // namespace spillway::readahead
