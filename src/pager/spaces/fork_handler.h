#pragma once

#include <functional>

#include "container/memory/child_gate.h"
#include "pager/spaces/page_map.h"
#include "pager/spaces/pending_evictions.h"

namespace spillway::pager {

// Sees the forks of one address space through. A fork's event brings the child's userfaultfd, and
// the forking thread then waits at the fork barrier while the child's page map is made. Reading the
// barrier's own event lets both sides run. Every method needs the LayoutLock exclusively.
class ForkHandler {
 public:
  // Takes over a new address space. It must not wait for the child to run.
  using ChildSink = std::function<void(UffdHandles, PageMap, std::optional<ChildGate>)>;

  // A fork whose event has been read.
  struct Child {
    Userfaultfd faults;
    std::optional<Userfaultfd> fork_barrier;  // Set once the fork has been let go on.
    std::optional<ChildGate> gate;            // Only if the parent has evicted pages.
  };

  ForkHandler(ProcessHandle& process, PageMap& map, PendingEvictions& evictions, ChildSink sink)
      : process_(process), map_(map), evictions_(evictions), sink_(std::move(sink)) {}

  // Returns with the forking thread waiting at the barrier, ahead of any other.
  Child receive_child(Fd child_faults);
  // Lets the fork go on, unless that has been done.
  void release_child(Child& child);
  // Releases the child, and passes it to the sink with this page map.
  void add_child(Child child, PageMap map);
  // Until a released fork has woken up, it looks like another that is under way.
  void wait_until_barrier_clears() const;

 private:
  bool wait_at_barrier() const;
  Fd pass_barrier();

  ProcessHandle& process_;
  PageMap& map_;
  PendingEvictions& evictions_;
  const ChildSink sink_;
};

}  // namespace spillway::pager
