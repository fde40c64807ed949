#pragma once

#include <map>
#include <set>

#include "pager/process/cgroups/frozen_thread.h"
#include "pager/spaces/changes.h"
#include "pager/spaces/event_callers.h"

namespace spillway::pager {

// Makes up for a flaw of some kernels, Linux 6.12 among them. MADV_DONTNEED drops the mapping lock
// while its event waits. If another thread splits the mapping meanwhile, the call skips the rest of
// it, and succeeds. So its thread is held until it is done, and calls again if a page is left.
// Where it cannot, under a debugger or as an io_uring's worker, those pages are filled with zeros.
// If the program may have used them by then, it is killed. Every method needs the LayoutLock
// exclusively.
class DiscardCheck {
 public:
  static bool is_needed() { return Userfaultfd::discards_can_fall_short(); }

  explicit DiscardCheck(ProcessHandle& process) : process_(process) {}

  void hold_callers(const EventCallers::Found& found);
  // Whether this event's call was not among those.
  bool has_missed(const Removed& event) const;
  // For such an event. `was_held` if no thread has run the program's code since it was read.
  void note_missed(const Removed& event, bool was_held);
  bool has_callers() const { return !callers_.empty() || !workers_.empty(); }
  // Waits until the discards are done, unless another event comes first.
  void await_calls() const;
  // Returns whether there were any.
  bool finish_short_ones(const Changes& changes) const;

 private:
  struct Caller {
    Range range;
    std::optional<Tracer::PtraceStop> stop;
    std::optional<FrozenThread> frozen;  // Instead.
  };
  struct Missed {
    Range range;
    bool was_held;
  };

  void hold_if_discarding(const EventCallers::Caller& caller, bool alone);
  void hold_running(EventCallers::Caller caller);
  RangeSet pages_left_in(Range range, const MemoryView& view) const;
  bool finish_for_callers(Range range, const MemoryView& view) const;
  RangeSet pages_beyond_split(Range range, const MemoryView& view) const;
  bool is_emptied_up_to_split(Range range, const MemoryView& view) const;
  bool finish_missed(const Missed& missed, const RangeSet& replaced, const MemoryView& view) const;
  void fill_with_zeros(const RangeSet& pages, const MemoryView& view) const;
  void give_up(const RangeSet& left, std::string_view why) const;

  ProcessHandle& process_;
  std::map<pid_t, Caller> callers_;
  std::map<pid_t, Tracer::PtraceStop> running_;
  std::set<pid_t> workers_;
  RangeSet advised_;  // By all the calls that have been seen, whatever their advice.
  RangeSet unheld_;   // By discards whose threads could be neither stopped nor frozen.
  std::vector<Missed> missed_;
};

}  // namespace spillway::pager
