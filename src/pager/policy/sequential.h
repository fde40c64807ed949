#pragma once

#include "pager/policy/fetch.h"
#include "pager/policy/run_lengths.h"

namespace spillway::pager {

// Follows one thread's runs through memory, forwards or backwards, from a record of two pages to a
// scan of gigabytes. Lengths count missing pages only, so a long run reaches over resident memory.
//
// A run gets what RunLengths advises at each fault. Once it has outlasted the longest of those it
// is a scan, and is kept a window ahead. Each window leaves out its first page, the marker, whose
// fault sends for the next:
//
//        position              marker                  frontier
//   --------|--- on its way ------M--- on its way ---------|--- missing --->
class Sequential {
 public:
  struct Costs {
    float fault;            // As a number of pages fetched.
    size_t largest_window;  // In pages.
  };

  // For a fault on a missing page. False, with nothing added, if it continues no run.
  bool continue_run(uintptr_t page, const Costs& costs, PageView& view, Fetch& fetch);
  // Returns how many pages it chose.
  size_t start_run(uintptr_t page, const Costs& costs, PageView& view, Fetch& fetch);

  // What the thread went through on its way to the fault that last continued a run.
  Range passed() const { return passed_; }

 private:
  struct Run {
    uintptr_t position = 0;  // The latest fault.
    uintptr_t frontier = 0;  // The first page that has not been sent for.
    uintptr_t marker = 0;
    uint32_t last_fault = 0;  // By the count of this thread's faults.
    uint16_t proven = 0;      // The length that it had outlasted at that fault.
    uint16_t length = 0;      // With what has been sent for since.
    int8_t direction = 0;     // Zero for a free entry.
    bool observable = false;  // Whether a fault at the frontier would follow the last page fetched.
  };
  static constexpr size_t kPoolSize = 64;

  Run* find(uintptr_t page);
  Run& make_way(bool long_run);
  void extend(Run& run, const Costs& costs, PageView& view, Fetch& fetch);
  void scan_on(Run& run, bool overran, const Costs& costs, PageView& view, Fetch& fetch);
  void conclude(const Run& run, bool outlasted);

  // Short runs first, then long ones, so that random faults push out no scan.
  std::array<Run, 2 * kPoolSize> runs_{};
  uint32_t faults_ = 0;
  RunLengths lengths_;
  float scans_going_on_ = 1;  // The share of recent windows that were followed by another.
  Range passed_;
};

}  // namespace spillway::pager
