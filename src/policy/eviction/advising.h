#pragma once

#include <vector>

#include "policy/eviction/advice.h"
#include "policy/soft_limit.h"

namespace spillway::policy {

// Memory that is being written to swap, known by one of its frames.
struct Written {
  uint64_t frame = 0;
  uint64_t bytes = 0;
};

struct Outcome {
  bool is_huge = false;       // It was joined, or left as the huge page that it was.
  uint64_t joined_frame = 0;  // The first of a huge page that we joined, and have not split.
  std::vector<Written> written;
};

// Gives the advice to the kernel, by process_madvise(). It can wait for the swap device.
Outcome carry_out(const Advice& advice, SoftLimit& limit);

}  // namespace spillway::policy
