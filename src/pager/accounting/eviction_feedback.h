#pragma once

#include <atomic>
#include <cstdint>

namespace spillway::pager {

// What the evictor tells the pager's other threads, as of its latest ranking of the regions.
struct EvictionFeedback {
  // The share of lately evicted pages that come back in a second.
  std::atomic<float> return_rate = 0;
  std::atomic<float> faults_per_evicted_page = 0;
  std::atomic<uint64_t> bytes_out = 0;
};

}  // namespace spillway::pager
