#pragma once

#include <deque>
#include <functional>

#include "pager/spaces/page_table.h"
#include "pager/spaces/process_handle.h"

namespace spillway::pager {

// Sees the forks of one address space through. A fork's event brings the child's userfaultfd, and
// the forking thread then waits at the fork barrier while the child's page map is made. Reading the
// barrier's own event lets both sides run. Every method needs the LayoutLock exclusively.
class ForkHandler {
 public:
  // Takes over a new address space. It must not wait for the child to run.
  using ChildSink = std::function<void(UffdHandles, PageMap)>;

  // A fork whose event has been read, and that cannot go on.
  struct Child {
    explicit Child(Fd descriptor) : faults(std::move(descriptor)) {}
    Child(const Child&) = delete;

    Userfaultfd faults;
    ProbedPageTable table{faults};
    std::optional<PageMap> map;
  };

  ForkHandler(ProcessHandle& process, ChildSink sink) : process_(process), sink_(std::move(sink)) {}

  void receive(Fd child_faults, std::deque<Child>& children);
  // Lets the forks go on, and passes the children to the sink. Each must have its map.
  void release(std::deque<Child>& children);

 private:
  Fd pass_barrier(std::span<Child* const> waiting);
  Child* owner_of(const Userfaultfd& fork_barrier, std::span<Child* const> waiting) const;

  ProcessHandle& process_;
  const ChildSink sink_;
};

}  // namespace spillway::pager
