#pragma once

#include <sys/types.h>

#include <vector>

#include "pager/pages/page_set.h"
#include "pager/pages/slots.h"
#include "pager/policy/heat.h"

namespace spillway::pager {

// What the pager knows of an aligned 2 MiB of a process. It owns one reference to each slot that it
// names. Hold its mutex with the LayoutLock shared, or else that lock exclusively.
//
// Only the methods here change the state of a page:
//
//              claim                  note_arrived
//   empty ------------> arriving -------------------> resident
//     ^     (unclaim)      ^                            |   |
//     |                    | claim (unclaim)            |   | discard
//     |                    |           note_evicted     |   v
//     +------------------ out <-------------------------+  discard pending ---> empty or resident
//       discard, or found to be zeros
//
// An empty page reads as zeros. An arriving page that was out stays in out() until it is in.
class Region {
 public:
  // A thread that is waiting for a page-in.
  struct Waiter {
    pid_t thread;
    size_t page;
    Instant since;
  };
  using SlotOfPage = std::array<Slot, kRegionPages>;

  Region(Slots& slots, uintptr_t base, Instant now) : heat(base, now), slots_(slots) {}
  ~Region() { forget(~PageSet()); }

  void lock() { mutex_.lock(); }
  void unlock() { mutex_.unlock(); }

  // The contents are in the slot, and nowhere else.
  const PageSet& out() const { return out_; }
  // A transfer is under way, and will wake whoever waits for the page.
  const PageSet& arriving() const { return arriving_; }
  // A hint. It includes the zero page, which a write replaces unseen.
  const PageSet& resident() const { return resident_; }
  // The program has discarded these, but the kernel may not have acted yet. Evicting one now could
  // bring its old contents back later, in place of zeros.
  const PageSet& discard_pending() const { return discard_pending_; }
  // Out, but with no marker in the page table yet: see page_table.h.
  PageSet unmarked() const { return unmarked_ & out_; }
  void set_unmarked(const PageSet& pages) { unmarked_ = pages; }
  // Out, and no transfer has claimed them.
  PageSet unclaimed() const { return out_ - arriving_; }
  bool is_empty() const { return (out_ | arriving_ | resident_ | discard_pending_).empty(); }

  // A resident page may keep the slot that it came from, so that it need not be sent again.
  Slot slot(size_t page) const { return table_ ? (*table_)[page] : kNoSlot; }
  bool has_slots() const { return table_ != nullptr; }
  size_t kept_slots() const { return pages_with_slots_ - out_.size(); }
  void drop_kept_slots() { drop_slots(kept_slots() > 0 ? ~out_ : PageSet()); }
  // What a missing page must be filled from.
  Slot source(size_t page) const { return out_.has(page) ? slot(page) : kNoSlot; }

  // Page-in.
  void claim(const PageSet& pages) { arriving_ |= pages; }
  void unclaim(const PageSet& pages) { arriving_ -= pages; }
  void note_arrived(const PageSet& pages, bool keep_slots);

  // Eviction. Takes over the references in `slots`, and leaves those that the pages had there.
  void note_evicted(const PageSet& pages, SlotOfPage& slots);
  // Has the unclaimed pages whose slots are still these aliases name the originals instead.
  void resolve_aliases(const PageSet& pages, const SlotOfPage& aliases);
  // What these pages hold is not known, so from now on they are out, and have no copy.
  void lose(const PageSet& pages);

  // What a look at the page table has shown: some mapped pages, or all of them.
  void note_mapped(const PageSet& pages) { resident_ |= pages; }
  void set_mapped(const PageSet& pages);

  // Changes to the layout.
  void forget(const PageSet& pages);
  void discard(const PageSet& pages);
  // No madvise() is under way, so whatever is still mapped is the program's.
  void end_pending_discards();
  // For a page that is empty here.
  void copy_page(size_t page, const Region& from, size_t from_page);

  // Nothing may be evicted during a copy: a second transfer can have brought the same page in, and
  // the first would then put back its old contents.
  unsigned copies_in_flight = 0;
  std::vector<Waiter> waiters;
  Heat heat;

 private:
  Slot exchange_slot(size_t page, Slot slot);
  void drop_slots(const PageSet& pages);

  SpinMutex mutex_;
  Slots& slots_;
  PageSet out_;
  PageSet unmarked_;
  PageSet arriving_;
  PageSet resident_;
  PageSet discard_pending_;
  std::unique_ptr<SlotOfPage> table_;  // Only while some page has a slot.
  size_t pages_with_slots_ = 0;
};

}  // namespace spillway::pager
