#include "pager/spaces/page_table.h"

#include <thread>

namespace spillway::pager {

RangeSet ProbedPageTable::occupied(const RangeSet& among) {
  RangeSet found;
  RangeSet filled;
  for (const Range run : among - filled_) {
    for (uintptr_t page = run.start; page < run.end; page += kPageSize) {
      const Status mapped = faults_.map_zero_page(Range::of_pages(page, 1));
      // ENOMEM means that there is not even a page table. The other errors tell nothing.
      const int error = mapped ? 0 : mapped.error().code;
      (error == 0 || error == ENOENT || error == ENOMEM ? filled : found)
          .append(Range::of_pages(page, 1));
    }
  }
  filled_ |= filled;
  return found;
}

bool ProbedPageTable::is_registered(Range range) {
  return faults_.state_of(range) != Userfaultfd::State::kUnregistered;
}

RangeSet ViewedPageTable::with_markers(const RangeSet& among) {
  return view_ ? with_entries(among, false) : ProbedPageTable::with_markers(among);
}

RangeSet ViewedPageTable::occupied(const RangeSet& among) {
  return view_ ? with_entries(among, true) : ProbedPageTable::occupied(among);
}

// The fork barrier answers for any userfaultfd, and is hindered only by a fork.
bool ViewedPageTable::is_registered(Range range) {
  using State = Userfaultfd::State;
  const State state = faults_.state_of(range);
  return (state == State::kChanging ? fork_barrier_.state_of(range) : state) !=
         State::kUnregistered;
}

bool ViewedPageTable::is_changing() {
  return faults_.state_of(name_page_) == Userfaultfd::State::kChanging;
}

RangeSet ViewedPageTable::with_entries(const RangeSet& among, bool or_pages) {
  RangeSet found;
  const auto note = [&](uintptr_t page, bool present) {
    if (or_pages || !present) {
      found.append(Range::of_pages(page, 1));
    }
  };
  uintptr_t next = 0;
  for (const Range run : among) {
    for (next = std::max(next, run.start); next < run.end;) {
      const Range piece{next, std::min(region_of(next) + kRegionBytes, kUserAddresses.end)};
      // It fails for want of kernel memory, or if the process has gone.
      if (view_->find_occupied(piece, note)) {
        next = piece.end;
      } else if (faults_.state_of(piece) == Userfaultfd::State::kGone) {
        return among;
      } else {
        std::this_thread::yield();
      }
    }
  }
  return found & among;
}

void mark(PageMap& map, uintptr_t base, Region& region, const PageSet& pages,
          const Userfaultfd& faults) {
  PageSet refused;
  pages.for_each_run(base, [&](Range run) {
    if (!faults.write_protect(run)) {
      refused |= PageSet::within(base, run);
    }
  });
  map.set_unmarked(base, region, (region.unmarked() - pages) | refused);
}

void mark_the_rest(PageMap& map, const Userfaultfd& faults) {
  for (const Range run : map.unmarked()) {
    map.for_each(run, [&](uintptr_t base, Region& region) {
      mark(map, base, region, PageSet::within(base, run), faults);
    });
  }
}

}  // namespace spillway::pager
