#pragma once

#include <sys/types.h>

#include <compare>

#include "policy/region.h"

namespace spillway::policy {

// One region of one process.
struct RegionId {
  pid_t process = 0;
  uintptr_t start = 0;

  auto operator<=>(const RegionId&) const = default;
};

// What a region's page table said at one moment.
struct RegionSample {
  bool is_huge = false;
  RegionPages present{};
  RegionPages dirty{};     // Written to since it was mapped. The others have a copy in swap.
  RegionPages accessed{};  // Since that bit was last cleared, by us or by the kernel.
  RegionPages swapped{};
};

}  // namespace spillway::policy
