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
    size_t patience;        // After so many faults of the process, a run is over.
    size_t largest_window;  // In pages.
  };

  // Threads often share a scan. So a run is also left in the region where it is expected next, for
  // any thread to take over. This tells the first owner which have been taken.
  struct Offers {
    std::atomic<uint32_t> faults = 0;
    std::atomic<uint32_t> last = 0;
    std::array<std::atomic<uint32_t>, 1024> taken{};
  };

  explicit Sequential(Offers& offers) : offers_(offers) {}

  // For a fault on a missing page. False, with nothing added, if it continues no run.
  bool continue_run(uintptr_t page, const Costs& costs, PageView& view, Fetch& fetch);
  void start_run(uintptr_t page, const Costs& costs, PageView& view, Fetch& fetch);

  // After either of those: these pages of the fault's region are fetched too, for another reason.
  void pass_over(const PageSet& pages, PageView& view);
  bool is_scan() const { return runs_[latest_].proven >= RunLengths::kLongest; }
  // How many faults each page has cost lately.
  float faults_per_page() const { return 1 / pages_per_fault_; }
  // What the thread went through on its way to the fault that last continued a run.
  Range passed() const { return passed_; }

 private:
  static constexpr size_t kPoolSize = 64;

  Run* find(uintptr_t page, size_t patience, PageView& view);
  void offer(Run& run, PageView& view);
  Run& make_way(bool long_run);
  void extend(Run& run, const Costs& costs, PageView& view, Fetch& fetch);
  void set_frontier(Run& run, uintptr_t from, PageView& view);
  void scan_on(Run& run, bool overran, const Costs& costs, PageView& view, Fetch& fetch);
  void conclude(const Run& run, bool outlasted);

  Offers& offers_;
  // Short runs first, then long ones, so that random faults push out no scan.
  std::array<Run, 2 * kPoolSize> runs_{};
  size_t latest_ = 0;  // The run of the last fault.
  RunLengths lengths_;
  float scans_going_on_ = 1;  // The share of recent windows that were followed by another.
  float pages_per_fault_ = 1;
  Range passed_;
};

}  // namespace spillway::pager
