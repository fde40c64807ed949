#pragma once

#include <map>
#include <set>
#include <shared_mutex>

#include "pager/spaces/range_set.h"
#include "pager/spaces/region.h"

namespace spillway::pager {

// The regions of one process. There is one for every page of registered memory that is mapped or
// out.
class PageMap {
 public:
  explicit PageMap(Slots& slots) : slots_(slots) {}
  PageMap(PageMap&& other) noexcept
      : slots_(other.slots_),
        regions_(std::move(other.regions_)),
        with_unmarked_(std::move(other.with_unmarked_)),
        outlived_(std::move(other.outlived_)) {}

  // These need the LayoutLock shared, and a region stays valid for as long as that is held.
  Region* find(uintptr_t address);
  Region& find_or_add(uintptr_t address, Instant now);
  // Up to so many, in order, from the one that holds the address or else the next.
  std::vector<std::pair<uintptr_t, Region*>> regions_from(uintptr_t address, size_t most);
  // Region::set_unmarked(), for one of this map's regions, which must be locked.
  void set_unmarked(uintptr_t base, Region& region, const PageSet& pages);
  // It may be true for longer than it need be, until the next call of unmarked().
  bool has_unmarked() const;
  // Markers may have outlived their slots here, and stand for zeros.
  void note_outlived(const RangeSet& pages);

  // The rest need it exclusively.

  RangeSet& outlived() { return outlived_; }

  // Visits (base, region) in order. The visitor may not add or erase.
  void for_each(Range range, const auto& visit) {
    for (auto next = regions_.lower_bound(region_of(range.start));
         next != regions_.end() && next->first < range.end; ++next) {
      visit(next->first, next->second);
    }
  }
  bool has_pages_out(Range range);
  RangeSet pages_out(const RangeSet& among);
  RangeSet resident(Range range);
  RangeSet unmarked();

  void note_mapped(Range range);
  // These have been unmapped.
  void forget(const RangeSet& pages);
  // These have markers, but what they hold is not known.
  void lose(const RangeSet& pages);
  // The range stays mapped, but reads as zeros from now on. Returns how many pages were resident.
  size_t discard(Range range);

  // The pages of `from`, as they would be at `to`, sharing their slots with ours.
  PageMap copy(Range from, uintptr_t to);
  // Takes in such a copy, which replaces whatever was in `range`.
  void paste(Range range, PageMap copy);
  void move(Range from, uintptr_t to);

 private:
  Slots& slots_;
  std::shared_mutex tree_mutex_;  // Lets a region be added while others are looked up.
  std::map<uintptr_t, Region> regions_;
  mutable SpinMutex with_unmarked_mutex_;
  std::set<uintptr_t> with_unmarked_;  // So that no change of layout walks all regions.
  RangeSet outlived_;                  // Under the same mutex.
};

}  // namespace spillway::pager
