#pragma once

#include "pager/pages/trace.h"
#include "pager/spaces/changes.h"
#include "pager/spaces/discards.h"
#include "pager/spaces/fault_queue.h"
#include "pager/spaces/fork_handler.h"
#include "pager/spaces/race_evidence.h"

namespace spillway::pager {

// Applies the events of fork, mremap, munmap and madvise to one page map. Unless it says otherwise,
// a method needs the LayoutLock exclusively.
//
// A thread queues its event after dropping the kernel's mmap lock, so the events of different
// threads need not come in the order of their changes. An event is applied at once where the order
// cannot matter. Otherwise it is a race: the process is stopped, every event under way is read, and
// a LayoutRace works out what they did to the process and to each forked child.
class LayoutTracker {
 public:
  LayoutTracker(ProcessHandle& process, PageMap& map, PendingEvictions& evictions,
                const FaultQueue& fault_queue, Trace& trace, ForkHandler::ChildSink sink)
      : process_(process),
        map_(map),
        evictions_(evictions),
        fault_queue_(fault_queue),
        trace_(trace),
        forks_(process, map, evictions, std::move(sink)) {}

  // `expected` if a PendingCalls snapshot explains the event.
  void apply(Message event, bool expected);
  // For a change that may have come before a fork that is under way, or after it.
  void apply_in_doubt(Message event);
  // `first` is an event that has been read already. `vacancies` are as for RaceEvidence.
  void settle_race(std::optional<Message> first, std::vector<Range> vacancies = {});
  Instant last_race() const { return last_race_; }
  // The userfaultfd has been found to have no event left. It is enough to hold the lock for
  // reading.
  void note_at_rest() { races_in_a_row_ = 0; }

  // Whether the range has pages with slots, and the process has more than one thread.
  bool order_matters(Range range);
  bool has_pages_out(Range range);

  // For mappings that are about to be registered: a page still noted there would come back in them.
  void forget_unregistered(Range range);

  // To read it, the lock may be shared.
  Discards& discards() { return discards_; }

 private:
  using Child = ForkHandler::Child;
  // Pages that are lost to the children of the forks now under way.
  struct Doubt {
    std::vector<uintptr_t> pages;
    std::optional<uintptr_t> source;  // Of a move. A child that lacks it is not in doubt.
  };

  bool length_matters(const Remapped& move);
  Range with_growth(Range destination);
  void gather(Message event, RaceEvidence& race, std::vector<Child>& children);
  void apply_race(RaceEvidence& race, std::vector<Child> children);
  std::vector<uintptr_t> pages_at_stake(const Change& change);
  void add_child(Child child, PageMap map);
  void trace(const Change& change);

  ProcessHandle& process_;
  PageMap& map_;
  PendingEvictions& evictions_;
  const FaultQueue& fault_queue_;
  Trace& trace_;
  ForkHandler forks_;

  Discards discards_;
  Doubt doubt_;
  Instant last_race_{};
  int races_in_a_row_ = 0;  // Since the layout was last seen at rest.
};

}  // namespace spillway::pager
