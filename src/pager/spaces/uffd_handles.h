#pragma once

#include <memory>

#include "pager/process/helper/fd_keep_alive.h"
#include "pager/process/helper/helper.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/memory/userfaultfd.h"

namespace spillway::pager {

// The userfaultfds of one address space. A forked child inherits a pair of its own.
struct UffdHandles {
  Userfaultfd faults;
  // Has one page registered, and reports only forks. A fork waits for each userfaultfd in turn, so
  // while this one's event lies unread, neither side runs.
  Userfaultfd fork_barrier;
  // Holds the name that ProcessHandle describes. The fork barrier's page comes next.
  uintptr_t name_page = 0;
  // Keeps both userfaultfds open, and those of all other spaces.
  std::shared_ptr<FdKeepAlive> keep_alive;

  Range fork_barrier_page() const { return Range::of_pages(name_page + kPageSize, 1); }
  // Registered only while ForkHandler tells children apart.
  Range tag_page() const { return Range::of_pages(name_page + 2 * kPageSize, 1); }
  // See core_warning.h.
  Range warning_page() const { return Range::of_pages(name_page - kPageSize, 1); }
  Range pages() const { return Range::of_pages(name_page, 3); }
};

// What the pager gains by attaching to a process, and needs in order to evict from it.
struct InjectedContext {
  std::unique_ptr<Helper> helper;
  MemoryView view;

  // The memory can outlive the helper: while core is dumped, or in a child made by vfork.
  bool read(std::span<const Range> ranges, std::byte* into) const {
    return helper->thread().gather(ranges, into) || view.peek(ranges, into);
  }
};

}  // namespace spillway::pager
