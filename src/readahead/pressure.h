#pragma once

#include <cstdint>

namespace spillway::readahead {

// How short of memory a container is.
struct Pressure {
  uint64_t swapped_bytes = 0;
  bool is_full = false;  // For each page that comes in, another has to leave.
};

}  // namespace spillway::readahead
