#pragma once

#include <algorithm>

#include "base/size.h"
#include "container/cgroups/cgroup.h"

namespace spillway::engine {

// How a container's resident size and its total follow from its configured limit: the one that its
// owner gave its cgroup. At most one member is set. With none, the container has no total.
struct Sizes {
  static constexpr uint64_t kSmallestResident = 8 * kMiB;
  static constexpr uint32_t kLargestMultiple = 100;

  uint64_t total = 0;
  uint32_t total_multiple = 0;  // Of the configured limit.
  uint64_t resident = 0;        // The configured limit is then the total.

  Status check(uint64_t configured) const;
};

}  // namespace spillway::engine
