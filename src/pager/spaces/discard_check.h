#pragma once

#include <map>

#include "pager/spaces/changes.h"
#include "pager/spaces/event_callers.h"

namespace spillway::pager {

// Makes up for a flaw of some kernels, Linux 6.12 among them. MADV_DONTNEED drops the mapping lock
// while its event waits. If another thread splits the mapping meanwhile, the call skips the rest of
// it, and succeeds. So its thread is held until it is done, and calls again if a page is left.
// Every method needs the LayoutLock exclusively.
class DiscardCheck {
 public:
  static bool is_needed() { return Userfaultfd::discards_can_fall_short(); }

  explicit DiscardCheck(ProcessHandle& process) : process_(process) {}

  void hold_callers(const EventCallers::Found& found);
  // Whether this event's call was not among those.
  bool has_missed(const Removed& event) const;
  bool has_callers() const { return !callers_.empty(); }
  // Waits until the discards are done, unless another event comes first.
  void await_calls() const;
  // Returns whether there were any.
  bool repeat_short_ones(const Changes& changes) const;

 private:
  struct Caller {
    Tracer::PtraceStop stop;
    Range range;
  };

  ProcessHandle& process_;
  std::map<pid_t, Caller> callers_;
  RangeSet advised_;  // By all the calls that have been seen, whatever their advice.
};

}  // namespace spillway::pager
