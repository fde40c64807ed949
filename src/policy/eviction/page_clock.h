#pragma once

#include "policy/eviction/planner.h"

namespace spillway::policy {

// Chooses single pages, for a container that uses them at random. It goes round the regions, takes
// from each the pages that have not been used since its last visit, and has the others' bits
// cleared. So a page has a whole round in which to be used. It makes no system call.
class PageClock {
 public:
  explicit PageClock(RegionSource& source) : source_(source) {}

  // For the next region that has pages. It may free none of them.
  std::optional<Advice> take_victim(Instant now);

 private:
  RegionSource& source_;
  std::vector<RegionId> ahead_;  // The next last.
  Instant next_round_{};
};

}  // namespace spillway::policy
