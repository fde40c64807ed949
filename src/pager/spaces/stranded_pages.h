#pragma once

#include <map>

#include "pager/spaces/fork_handler.h"

namespace spillway::pager {

// Evicted pages that must go back as the very same pages, since the kernel may still use them, and
// cannot while the helper is held up. They wait in its staging area. On the map they are out, so
// they follow the layout, and arriving, so faults on them wait. It needs the LayoutLock
// exclusively.
class StrandedPages {
 public:
  StrandedPages(ProcessHandle& process, PageMap& map) : process_(process), map_(map) {}

  // `staged` has the address in the staging area for each page's slot. It replaces the last.
  void track(std::map<Slot, uintptr_t> staged, const Slots& slots);
  // Has faults on them wait, until unclaim().
  void claim();
  void after_moves();
  // The slots hold what the pages did when they left. This gives the child any that has changed.
  void update(ForkHandler::Child& child) const;
  // Whether a thread seems to be waiting for one.
  bool is_awaited() const;
  // The pages are merely out again, and waiting threads fault anew.
  void unclaim();

 private:
  ProcessHandle& process_;
  PageMap& map_;
  const Slots* slots_ = nullptr;
  std::map<Slot, uintptr_t> staged_;
  std::map<uintptr_t, Slot> claimed_;  // By where they belong, or did.
};

// Where the pages are that are out in these slots, and that no transfer has claimed.
std::map<Slot, uintptr_t> places_of(const std::map<Slot, uintptr_t>& slots, PageMap& map);

}  // namespace spillway::pager
