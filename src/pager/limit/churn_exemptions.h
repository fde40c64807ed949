#pragma once

#include "pager/spaces/paged_space.h"

namespace spillway::pager {

// Leaves to the kernel, for a while, the small mappings of one process that are discarded and
// filled again many times a second, as an allocator's arena is. They hold nothing worth evicting,
// and the kernel fills them at a fraction of our cost. Not thread-safe.
class ChurnExemptions {
 public:
  // Unregisters the mappings that churn, up to `budget` more bytes of them. It takes the
  // LayoutLock, and may stop the process for a moment.
  void review(PagedSpace& space, int64_t budget, Instant now);
  void end_exemptions() { exemptions_.clear(); }

  // Whether this mapping is to stay unregistered. One that has grown is not.
  bool exempts(Range mapping) const;
  // By how much all of those could grow unseen.
  int64_t exempt_bytes() const;

 private:
  struct Exemption {
    Range range;
    Instant until;
  };

  std::vector<Range> find_churning(PagedSpace& space, int64_t budget) const;
  void exempt(Range mapping, Instant until);

  std::vector<Exemption> exemptions_;  // No two touch, since their mappings could merge.
  Instant review_due_{};
  Instant counting_since_{};
};

}  // namespace spillway::pager
