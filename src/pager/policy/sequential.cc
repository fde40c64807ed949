#include "pager/policy/sequential.h"

#include <algorithm>
#include <span>

namespace spillway::pager {
namespace {

constexpr intptr_t kPage = kPageSize;
constexpr intptr_t kWidestStep = 4 * kPage;  // A run may skip three pages.
constexpr size_t kLongRun = kMaxFaultPages;
// From this many pages on, another thread may take a run over.
constexpr size_t kOfferedFrom = 8;
// The pages that are fetched with the fault itself when a scan has overtaken its read-ahead.
constexpr size_t kWithScanFault = 16;
// A run of at least kCrossesGapsFrom pages skips resident pages to find more that are missing. It
// looks kReachPerPage times its own length ahead.
constexpr size_t kCrossesGapsFrom = 64;
constexpr size_t kReachPerPage = 8;
constexpr float kWindowsRemembered = 16;
constexpr float kScansWorthFullWindows = 0.8;

// Steps over the missing pages in one direction, up to a distance.
class Cursor {
 public:
  Cursor(PageView& view, uintptr_t page, int direction)
      : view_(view), page_(page), step_(direction * kPage) {}

  uintptr_t page() const { return page_; }

  // Moves to the first missing page among the next `reach`, this one included.
  bool seek(size_t reach) {
    for (uintptr_t at = page_; distance(at) < reach && kUserAddresses.contains(at);) {
      if (region_of(at) != base_) {
        base_ = region_of(at);
        missing_ = view_.missing(base_);
      }
      if (missing_.has(index_in_region(at))) {
        page_ = at;
        return true;
      }
      at = !missing_.empty() ? at + step_ : step_ > 0 ? base_ + kRegionBytes : base_ - kPage;
    }
    return false;
  }

  void skip() { page_ += step_; }

  // Adds up to `count` missing pages among the next `reach`. Returns how many.
  size_t take(size_t count, size_t reach, Fetch& fetch) {
    size_t taken = 0;
    for (const Cursor start = *this;
         taken < count && seek(minus_or_zero(reach, start.distance(page_))); skip(), ++taken) {
      fetch.add(page_);
    }
    return taken;
  }

 private:
  size_t distance(uintptr_t to) const { return static_cast<intptr_t>(to - page_) / step_; }

  PageView& view_;
  uintptr_t page_;
  intptr_t step_;
  uintptr_t base_ = 1;  // Of the region that `missing_` describes.
  PageSet missing_;
};

size_t reach_of(size_t length) {
  return length < kCrossesGapsFrom ? kWidestStep / kPage : length * kReachPerPage;
}

bool is_just_beyond(uintptr_t page, uintptr_t place, int direction) {
  return static_cast<uintptr_t>(static_cast<intptr_t>(page - place) * direction) < kWidestStep;
}

}  // namespace

Run* Sequential::find(uintptr_t page, size_t patience, PageView& view) {
  const auto continues = [&, faults = offers_.faults.load()](const Run& run) {
    return run.direction != 0 && faults - run.last_fault <= patience &&
           (page == run.marker || is_just_beyond(page, run.frontier, run.direction));
  };
  if (page == runs_[latest_].position) {
    return &runs_[latest_];
  }
  if (const auto own = std::ranges::find_if(runs_, continues); own != runs_.end()) {
    return &*own;
  }
  Run offered;
  view.update_heat(region_of(page), [&](Heat& heat) {
    offered = continues(heat.expected_run) ? std::exchange(heat.expected_run, {}) : Run();
  });
  if (offered.direction != 0) {
    offers_.taken[offered.offer % offers_.taken.size()] = offered.offer;
    return &(make_way(false) = offered);
  }
  for (Run& run : runs_) {
    if (run.direction != 0 && run.proven == 0 && is_just_beyond(page, run.position - kPage, -1)) {
      run = {.position = run.position, .frontier = page, .length = 1, .direction = -1};
      return &run;
    }
  }
  return nullptr;
}

void Sequential::offer(Run& run, PageView& view) {
  latest_ = &run - runs_.data();
  run.offer = run.observable && run.length >= kOfferedFrom ? ++offers_.last : 0;
  for (const uintptr_t page : {run.marker, run.frontier}) {
    if (run.offer != 0 && page != 0) {
      view.update_heat(region_of(page), [&](Heat& heat) { heat.expected_run = run; });
    }
  }
}

// The run that has gone longest without a fault is taken to have ended.
Run& Sequential::make_way(bool long_run) {
  const auto pool = std::span(runs_).subspan(long_run ? kPoolSize : 0, kPoolSize);
  Run& oldest =
      *std::ranges::max_element(pool, {}, [faults = offers_.faults.load()](const Run& run) {
        return run.direction == 0 ? UINT32_MAX : faults - run.last_fault;
      });
  if (oldest.offer == 0 || offers_.taken[oldest.offer % offers_.taken.size()] != oldest.offer) {
    conclude(oldest, false);
  }
  return oldest = {};
}

void Sequential::conclude(const Run& run, bool outlasted) {
  if (run.observable && run.proven >= RunLengths::kLongest) {
    scans_going_on_ += ((outlasted ? 1.0F : 0.0F) - scans_going_on_) / kWindowsRemembered;
  } else if (run.observable) {
    lengths_.observe(run.proven, run.length, outlasted);
  }
}

bool Sequential::continue_run(uintptr_t page, const Costs& costs, PageView& view, Fetch& fetch) {
  Run* run = find(page, costs.patience, view);
  if (run == nullptr) {
    return false;
  }
  if (page != run->position) {  // Else the same fault has come again, for lack of room.
    conclude(*run, true);
    run->proven = run->length;
  }
  if (run->proven >= kLongRun && run < &runs_[kPoolSize]) {
    run = &(make_way(true) = std::exchange(*run, {}));
  }
  passed_ = {std::min(run->position, page), std::max(run->position, page)};
  run->position = page;
  run->last_fault = ++offers_.faults;
  fetch.continues_run = true;
  fetch.backwards = run->direction < 0;
  if (run->proven >= RunLengths::kLongest) {
    scan_on(*run, page != run->marker, costs, view, fetch);
  } else {
    extend(*run, costs, view, fetch);
  }
  offer(*run, view);
  return true;
}

void Sequential::start_run(uintptr_t page, const Costs& costs, PageView& view, Fetch& fetch) {
  Run& run = make_way(false) = {.position = page, .last_fault = ++offers_.faults, .direction = 1};
  extend(run, costs, view, fetch);
  offer(run, view);
}

void Sequential::extend(Run& run, const Costs& costs, PageView& view, Fetch& fetch) {
  const size_t wanted =
      std::min(lengths_.choose(run.proven, costs.fault) - run.proven, costs.largest_window);
  pages_per_fault_ +=
      (static_cast<float>(std::min(wanted, kLongRun)) - pages_per_fault_) / kWindowsRemembered / 2;
  fetch.add(run.position);
  Cursor cursor(view, run.position, run.direction);
  cursor.skip();
  const size_t reach = std::max(wanted - 1, reach_of(run.proven));
  size_t taken = 1 + cursor.take(std::min(wanted, kLongRun) - 1, reach, fetch);
  if (taken == kLongRun && wanted > taken) {
    fetch.end_part();
    taken += cursor.take(wanted - taken, reach - (taken - 1), fetch);
  }
  run.length = run.proven + taken;
  set_frontier(run, cursor.page(), view);
}

void Sequential::pass_over(const PageSet& pages, PageView& view) {
  Run& run = runs_[latest_];
  const uintptr_t base = region_of(run.position);
  uintptr_t end = run.frontier;
  for (uintptr_t at = end; region_of(at) == base; at += run.direction * kPage) {
    if (pages.has(index_in_region(at))) {
      end = at + run.direction * kPage;
      ++run.length;
    }
  }
  if (end != run.frontier) {
    set_frontier(run, end, view);
    offer(run, view);
  }
}

void Sequential::set_frontier(Run& run, uintptr_t from, PageView& view) {
  Cursor cursor(view, from, run.direction);
  const bool adjacent = cursor.seek(kWidestStep / kPage);
  const bool found = adjacent || cursor.seek(reach_of(run.length));
  run.observable = adjacent || (found && run.proven >= kCrossesGapsFrom);
  run.frontier = cursor.page();
}

void Sequential::scan_on(Run& run, bool overran, const Costs& costs, PageView& view, Fetch& fetch) {
  const size_t reach = reach_of(RunLengths::kLongest);
  fetch.add(run.position);
  Cursor cursor(view, overran ? run.position : run.frontier, run.direction);
  if (overran) {
    cursor.skip();
    cursor.take(kWithScanFault - 1, kWithScanFault, fetch);
  }
  fetch.end_part();
  run.observable = cursor.seek(reach);
  run.marker = run.observable ? cursor.page() : 0;
  if (run.observable) {
    cursor.skip();
    const bool worth_it = scans_going_on_ > kScansWorthFullWindows;
    cursor.take(worth_it ? costs.largest_window : kLongRun, reach, fetch);
    cursor.seek(reach);
  }
  run.frontier = cursor.page();
}

}  // namespace spillway::pager
