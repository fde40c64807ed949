#pragma once

#include <array>
#include <optional>

#include "container/range.h"

namespace spillway::pager {

// A program moving from region to region in one direction, but in no order that a Stream could
// follow within them. Walks over a heap look like this: its arenas lie in descending order, each
// is filled upwards, and a walk skips objects of other sizes.
//
// The next region that is out is fetched ahead, but for a few markers. A fault on any of them says
// that the program has arrived, and sends for the one after.
struct Front {
  uintptr_t position = 0;  // A region, as is `next`.
  uintptr_t next = 0;
  bool backwards = false;
  uint64_t last_fault = 0;  // By the count of all faults.
  unsigned steps = 0;
};

// Picks the fronts out of one address space's faults.
class Fronts {
 public:
  // Every fault on a page that is out. Returns the front that has thereby reached its next region.
  Front* note_fault(uintptr_t base);

  // That fault belonged to no front, and sent for so many pages. True, once, when a burst of faults
  // shows that the region is being used all over. Not so if a stream has run in from outside.
  bool note_use(uintptr_t base, size_t pages, bool stream_ran_in);
  // The last few of which that was true, but for the very last; zero for none.
  auto engulfed_before() const { return engulfed_; }
  void note_engulfed(uintptr_t base);
  Front& begin(uintptr_t from, uintptr_t towards);

 private:
  struct Burst {
    uintptr_t base = 0;
    uint64_t last_fault = 0;
    size_t weight = 0;
  };

  uint64_t faults_ = 0;
  std::array<Front, 8> fronts_{};
  std::array<Burst, 8> bursts_{};
  std::array<uintptr_t, 3> engulfed_{};
};

}  // namespace spillway::pager
