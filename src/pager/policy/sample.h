#pragma once

#include <optional>

#include "base/clock.h"
#include "pager/pages/page_set.h"

namespace spillway::pager {

// A few pages of a region, evicted to find out how long the others would stay out. It stands in for
// the accessed bits that a pager cannot read.
class Sample {
 public:
  static constexpr size_t kPages = 8;

  // Chooses evenly spaced runs of pages, starting from one that `phase` decides.
  PageSet draw(const PageSet& resident, size_t phase, Instant now);
  bool has(size_t page) const { return out_.has(page); }

  void note_fault(Instant now);
  void note_still_out(const PageSet& out, Instant now);

  // Whether so much of it has come back that it tells little more.
  bool is_spent() const { return out_.size() <= kPages / 2; }
  bool has_faulted() const { return between_faults_.has_value(); }
  // Page-seconds for each fault, leaning on the latest.
  float payoff(Instant now) const;

 private:
  // Evicting a run interrupts every thread of the program once, whatever its length.
  static constexpr size_t kRunPages = 4;

  float quiet(Instant now) const;

  PageSet out_;
  float quiet_ = 0;  // Page-seconds since the last fault, up to `counted_at_`.
  Instant counted_at_{};
  std::optional<float> between_faults_;
};

}  // namespace spillway::pager
