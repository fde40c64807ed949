#pragma once

#include <deque>
#include <map>

#include "readahead/memory.h"

namespace spillway::readahead {

// Evicts what a container's scans have just passed, when that is better than the kernel's choice.
//
// The kernel evicts the oldest pages. In a loop over more than fits, those are needed next, so
// every page is missed in every pass. If the newest go instead, a pass misses only its excess. To
// learn which holds, this always evicts a sample, and sees whether it stays out as long as pages in
// swap do on average. If so, it evicts nearly all.
//
// Times are counts of the container's page-ins. By that clock, the average stay is the number of
// pages in swap.
class ScanEvictor {
 public:
  explicit ScanEvictor(Memory& memory) : memory_(memory) {}

  // The range was read ahead, and has been used.
  void offer(pid_t process, Range range, uint64_t now);
  // Some of the range is being paged in.
  void note_wanted(pid_t process, Range range);
  void advance(uint64_t now, uint64_t swapped_pages);

 private:
  using Place = std::pair<pid_t, uintptr_t>;  // The end of a range.
  struct Eviction {
    Range range;
    uint64_t time;
  };
  using Evictions = std::map<Place, Eviction>;

  Evictions::iterator conclude(Evictions::iterator eviction, bool has_stayed_out);

  Memory& memory_;
  Evictions watched_;
  std::deque<std::pair<Place, uint64_t>> by_time_;
  uint64_t swapped_pages_ = 0;
  double share_staying_out_ = 0.5;
  double owed_pages_ = 0;  // To be evicted from the next offers.
};

}  // namespace spillway::readahead
