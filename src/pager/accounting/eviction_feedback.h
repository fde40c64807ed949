#pragma once

#include <atomic>

#include "pager/policy/heat.h"

namespace spillway::pager {

// What the evictor tells the pager's other threads, as of its latest ranking of the regions.
struct EvictionFeedback {
  // What the latest evictions have achieved, and so what making room for a page is likely to cost.
  std::atomic<float> return_rate = 0;
  std::atomic<uint64_t> bytes_out = 0;
};

}  // namespace spillway::pager
