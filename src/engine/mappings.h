#pragma once

#include <sys/types.h>

#include <string_view>
#include <vector>

#include "container/range.h"

namespace spillway::engine {

struct Mapping {
  Range range;
  bool is_shared = false;
  uint64_t offset = 0;  // In its file.
};

// Those for which this line of /proc/THREAD/smaps, such as "Swap:", is not zero.
std::vector<Mapping> mappings_with(pid_t thread, std::string_view field);

}  // namespace spillway::engine
