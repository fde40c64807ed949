#pragma once

#include "container/memory/layout_calls.h"
#include "pager/spaces/layout_tracker.h"

namespace spillway::pager {

// A snapshot of the layout calls whose events have yet to be read. Their threads cannot go on until
// then, so it stays true however long the pager takes.
struct PendingCalls {
  bool explains(const Message& event) const;

  bool is_race = false;
  size_t events = 1;             // How many may be read. Any number, if no page has a slot.
  std::vector<Range> moved;      // Whole, and by the process's only thread.
  std::vector<Range> discarded;  // By calls that have begun.
  std::vector<Range> vacated;    // No evicted page there is registered any more.
  std::vector<Range> unmapped;   // Whichever call did it. Only where there are evicted pages.
};

// Takes such snapshots, by asking /proc which system call each thread is in. It needs the
// LayoutLock exclusively.
class CallInspector {
 public:
  CallInspector(ProcessHandle& process, PageMap& map, PendingEvictions& evictions,
                LayoutTracker& layout)
      : process_(process), map_(map), evictions_(evictions), layout_(layout) {}

  PendingCalls snapshot();

 private:
  std::vector<Range> evicted_part_of(std::vector<Range> ranges, std::span<const Range> except);
  bool may_be_moving(pid_t any, const MemoryView& memory);
  LayoutCalls::Answers ask_threads(pid_t any, const MemoryView& memory);

  ProcessHandle& process_;
  PageMap& map_;
  PendingEvictions& evictions_;
  LayoutTracker& layout_;
  LayoutCalls calls_;
};

}  // namespace spillway::pager
