#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <vector>

#include "pager/spaces/range_set.h"

namespace spillway::pager {

// The eviction batches of one address space that the page map, or a forked child, cannot rely on
// yet.
class PendingEvictions {
 public:
  // These need the LayoutLock exclusively.

  // These runs of one region are being moved out, and `record` will tell the page map what became
  // of them. It runs once, as soon as anybody needs the map to be right about that region.
  void begin(std::span<const Range> runs, std::function<void()> record);
  void finish(Range concerning = kUserAddresses);
  RangeSet pages() const;
  bool empty() const { return batches_.empty(); }

  // These need no lock. They count the batches whose pages are on the map as out, but exist only
  // in the process's staging area, which a forked child does not inherit.
  void note_staged() { ++staged_; }
  void note_read() { --staged_; }
  void wait_until_all_read() const;

 private:
  struct Batch {
    std::vector<Range> runs;
    std::function<void()> record;
  };

  std::vector<Batch> batches_;
  std::atomic<int> staged_ = 0;
};

}  // namespace spillway::pager
