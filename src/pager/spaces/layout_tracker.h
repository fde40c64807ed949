#pragma once

#include <set>

#include "pager/pages/trace.h"
#include "pager/spaces/discards.h"
#include "pager/spaces/fault_queue.h"
#include "pager/spaces/fork_handler.h"
#include "pager/spaces/hold.h"
#include "pager/spaces/outcome.h"
#include "pager/spaces/pending_evictions.h"
#include "pager/spaces/stranded_pages.h"

namespace spillway::pager {

using FaultTaker = std::function<void(const Userfaultfd::Fault&)>;
// Serves a fault of a thread whose event will not come until then: see early_faults.h. It is told
// whether the page is private and holds nothing, and returns whether it has filled it.
using EarlyFaultServer =
    std::function<bool(ProcessHandle&, pid_t thread, uintptr_t page, bool is_empty)>;

// Keeps one page map true through fork, mremap, munmap and madvise. It reads events until none is
// on its way, and then has the page table say what they did: see page_table.h. Unless it says
// otherwise, a method needs the LayoutLock exclusively.
class LayoutTracker {
 public:
  LayoutTracker(ProcessHandle& process, PageMap& map, PendingEvictions& evictions,
                const FaultQueue& fault_queue, Trace& trace, ForkHandler::ChildSink sink,
                const EarlyFaultServer& serve_early)
      : process_(process),
        map_(map),
        evictions_(evictions),
        fault_queue_(fault_queue),
        trace_(trace),
        serve_early_(serve_early),
        forks_(process, std::move(sink)) {}

  // Has `read_some` read messages until no event is on its way. The faults that it hands to its
  // argument are not served: their threads are woken at the end, and fault again. `changes` are
  // those that have been read, and that the map does not show.
  void read_until_settled(const std::function<void(const FaultTaker&)>& read_some,
                          const Changes& changes = {});
  // Events are best left for this to read. `first` is one that has come in place of a fault.
  void follow(std::optional<Message> first);
  // For when the page table does not agree with the map: see marker_audit.h.
  void audit();
  // The userfaultfd has been found to have no event left. It is enough to hold the lock for
  // reading.
  void note_at_rest() { holds_in_a_row_ = 0; }

  // For mappings that are about to be registered: a page still noted there would come back in them.
  void forget_unregistered(Range range);

  StrandedPages& stranded() { return stranded_; }
  // To read it, the lock may be shared.
  Discards& discards() { return discards_; }

 private:
  // All that has been read since the layout was last at rest.
  struct Round {
    EventCallers callers;
    Changes changes;
    std::deque<ForkHandler::Child> children;
    std::optional<Hold> hold;
    size_t events = 0;
    size_t events_despite_hold = 0;
    std::set<std::pair<pid_t, uintptr_t>> faults;
    // The last message was a repeated fault. An event can be read only in the moment between two of
    // those, so nothing slow may come before the next read.
    bool is_flooded = false;
  };

  bool has_unmarked_pages() const { return map_.has_unmarked() || !evictions_.empty(); }
  bool has_forks(const Round& round) const;
  bool serve_early(pid_t thread, uintptr_t page, const Changes& changes);
  void hold(Round& round);
  void read_one(Round& round, const FaultTaker& take_fault);
  void gather(Message event, bool precedes_forks, Round& round);
  bool try_to_apply(Round& round);
  void apply(const Outcome& outcome);
  void find_resident_pages(const Outcome& outcome);
  void find_new_pages(const Changes& changes);
  bool may_register(const Round& round) const;
  void register_replacement(Range unmapped);
  void trace(const Changes& changes);

  ProcessHandle& process_;
  PageMap& map_;
  PendingEvictions& evictions_;
  const FaultQueue& fault_queue_;
  Trace& trace_;
  const EarlyFaultServer& serve_early_;
  ForkHandler forks_;

  StrandedPages stranded_{process_, map_};
  Discards discards_;
  bool audit_is_due_ = false;
  Instant last_hold_{};
  int holds_in_a_row_ = 0;  // Since the layout was last seen at rest.
};

}  // namespace spillway::pager
