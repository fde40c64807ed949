#include "pager/spaces/pending_evictions.h"

#include <algorithm>
#include <thread>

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

void PendingEvictions::finish_unmapped(const ProcessHandle& process) {
  std::vector<Range> unmapped;
  for (const Batch& batch : batches_) {
    std::ranges::copy_if(batch.runs, std::back_inserter(unmapped),
                         [&](Range run) { return !process.is_surely_registered(run); });
  }
  for (const Range run : unmapped) {
    finish(run);
  }
}

void PendingEvictions::wait_until_all_read() const {
  while (staged_ > 0) {
    std::this_thread::sleep_for(50us);
  }
}

}  // namespace spillway::pager
