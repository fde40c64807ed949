#pragma once

#include <algorithm>
#include <vector>

#include "base/size.h"
#include "block/device.h"

namespace spillway::block {

// Tells that a request shares no page with those in flight, without looking at each of them. Pages
// that lie far apart share a counter, so it may also suspect an overlap where there is none.
class OverlapFilter {
 public:
  // False only if no request that has been added, and not removed, touches one of its pages.
  bool add(const Request& request) {
    uint32_t others = 0;
    for_each_counter(request, [&others](uint32_t& count) { others |= count++; });
    return others != 0;
  }

  void remove(const Request& request) {
    for_each_counter(request, [](uint32_t& count) { --count; });
  }

 private:
  static constexpr uint64_t kCounters = 32768;

  template <typename Visit>
  void for_each_counter(const Request& request, Visit visit) {
    const uint64_t first = request.offset / kPageSize;
    const uint64_t end = std::min(round_up(request.offset + request.length, kPageSize) / kPageSize,
                                  first + kCounters);
    for (uint64_t page = first; page < end; ++page) {
      visit(counts_[page % kCounters]);
    }
  }

  std::vector<uint32_t> counts_ = std::vector<uint32_t>(kCounters);
};

}  // namespace spillway::block
