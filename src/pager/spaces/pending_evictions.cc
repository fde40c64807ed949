#include "pager/spaces/pending_evictions.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "pager/pages/page_set.h"

namespace spillway::pager {

void PendingEvictions::begin(std::span<const Range> runs, std::function<void()> record) {
  batches_.push_back({{runs.begin(), runs.end()}, std::move(record)});
}

void PendingEvictions::finish(Range concerning) {
  std::erase_if(batches_, [&](const Batch& batch) {
    const bool concerned = concerning.overlaps(region_range(region_of(batch.runs[0].start)));
    if (concerned) {
      batch.record();
    }
    return concerned;
  });
}

RangeSet PendingEvictions::pages() const {
  RangeSet all;
  for (const Batch& batch : batches_) {
    all |= Range{batch.runs.front().start, batch.runs.back().end};
  }
  return all;
}

void PendingEvictions::wait_until_all_read() const {
  while (staged_ > 0) {
    std::this_thread::sleep_for(50us);
  }
}

}  // namespace spillway::pager
