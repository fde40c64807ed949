#pragma once

#include <vector>

#include "container/range.h"

namespace spillway::pager {

// A set of pages anywhere in an address space, as runs in order.
class RangeSet {
 public:
  RangeSet() = default;
  RangeSet(Range range) { append(range); }  // NOLINT(google-explicit-constructor)

  // The range may not begin below any run that is there.
  void append(Range range);

  bool empty() const { return runs_.empty(); }
  uint64_t pages() const;
  auto begin() const { return runs_.begin(); }
  auto end() const { return runs_.end(); }
  uintptr_t first_page() const { return runs_.front().start; }
  uintptr_t last_page() const { return runs_.back().end - kPageSize; }

  bool operator==(const RangeSet&) const = default;
  RangeSet operator|(const RangeSet& other) const;
  RangeSet operator&(const RangeSet& other) const;
  RangeSet operator-(const RangeSet& other) const;
  RangeSet& operator|=(const RangeSet& other) { return *this = *this | other; }
  RangeSet& operator-=(const RangeSet& other) { return *this = *this - other; }
  // The members that lie in `from`, as they would be if that began at `to`.
  RangeSet shifted(Range from, uintptr_t to) const;

 private:
  std::vector<Range> runs_;
};

}  // namespace spillway::pager
