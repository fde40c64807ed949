#pragma once

#include <vector>

#include "base/clock.h"
#include "pager/page_set.h"

namespace spillway::pager {

// What is known of how one region is used, and from it, how good a victim it is.
//
// There are no accessed bits to read, so everything is learned from faults. A stream that fetches
// pages on both sides of a region has passed through it, which dates the region's use and, the
// second time, predicts the next. Pages that come back one by one show random access, which costs
// ten times as much to serve, and each such page is spared for a while.
class Heat {
 public:
  Heat(uintptr_t base, Instant now);

  // A stream has gone through the region and out the other side.
  void note_passed(Instant now);
  // Pages have been brought in that are about to be used.
  void note_expected(Instant now);
  // A fault that belongs to no stream. Returns how many aligned pages around it are worth fetching,
  // given that `out` are missing and that a page evicted in exchange would stay out for `horizon`.
  size_t note_fault(size_t page, size_t out, Duration horizon, Instant now);
  // The same for a page that has never been touched.
  size_t note_first_touch();

  // How long pages evicted now would probably stay out, less for what they would cost to get back.
  Duration worth_evicting(Instant now) const;
  // Which of the resident pages to evict.
  PageSet sweep(const PageSet& resident, const PageSet& out, Instant now);

 private:
  struct PageHistory {
    uint8_t returns : 2;  // How many evictions in a row it came back from by itself.
    uint8_t sweeps_spared : 6;
  };

  float share_returned() const;

  float jitter_;
  Instant due_;  // When the region is expected to be used, or else when it last was.
  Instant passed_at_;
  Duration last_period_ = Duration::max();

  uint16_t out_after_sweep_ = 0;
  uint16_t returned_ = 0;  // Since that sweep, and not by a stream.
  Instant burst_start_{};
  uint16_t burst_faults_ = 0;
  uint16_t first_touches_ = 0;
  std::vector<PageHistory> pages_;  // Empty until the first fault.
};

}  // namespace spillway::pager
