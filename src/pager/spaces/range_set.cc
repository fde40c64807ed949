#include "pager/spaces/range_set.h"

#include <algorithm>

namespace spillway::pager {

void RangeSet::append(Range range) {
  if (range.empty()) {
    return;
  }
  if (!runs_.empty() && range.start <= runs_.back().end) {
    runs_.back().end = std::max(runs_.back().end, range.end);
  } else {
    runs_.push_back(range);
  }
}

uint64_t RangeSet::pages() const {
  uint64_t count = 0;
  for (const Range run : runs_) {
    count += run.pages();
  }
  return count;
}

RangeSet RangeSet::operator|(const RangeSet& other) const {
  std::vector<Range> all;
  std::ranges::merge(runs_, other.runs_, std::back_inserter(all), {}, &Range::start, &Range::start);
  RangeSet either;
  for (const Range run : all) {
    either.append(run);
  }
  return either;
}

RangeSet RangeSet::operator&(const RangeSet& other) const {
  RangeSet both;
  for (auto ours = begin(), theirs = other.begin(); ours != end() && theirs != other.end();) {
    both.append(*ours & *theirs);
    ++(ours->end < theirs->end ? ours : theirs);
  }
  return both;
}

RangeSet RangeSet::operator-(const RangeSet& other) const {
  RangeSet gaps;
  uintptr_t next = 0;
  for (const Range run : other) {
    gaps.append({next, run.start});
    next = run.end;
  }
  gaps.append({next, UINTPTR_MAX});
  return *this & gaps;
}

RangeSet RangeSet::shifted(Range from, uintptr_t to) const {
  RangeSet moved = *this & from;
  for (Range& run : moved.runs_) {
    run = {run.start - from.start + to, run.end - from.start + to};
  }
  return moved;
}

}  // namespace spillway::pager
