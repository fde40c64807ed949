#pragma once

#include "pager/spaces/paged_space.h"

namespace spillway::pager {

struct SharedMapping;

// Missing pages of one region that one thread has claimed, and must fill: either all from slots, or
// all with zeros. It holds a reference to each slot, and its pages count as arriving, until it is
// given to a PageInstaller.
struct Transfer {
  bool zeros() const { return slots[0] == kNoSlot; }
  bool has(uintptr_t page) const {
    return !shared && region_of(page) == base && pages.has(index_in_region(page));
  }

  std::shared_ptr<PagedSpace> space;
  uintptr_t base = 0;
  PageSet pages;
  std::array<Slot, kMaxBatchPages> slots{};  // In the order of the pages.

  // Set if a thread has faulted on one of the pages.
  std::optional<Userfaultfd::Fault> demand;
  // Set if the pages are about to be overwritten, so that their slots would be kept in vain.
  bool for_writing = false;
  // Set if the evictor is waiting for it, so that it must not wait for the evictor.
  bool holds_up_eviction = false;
  // Set for pages of shared memory: see shared_transfer.h.
  std::shared_ptr<const SharedMapping> shared;
};

// Claims pages of the region, which must be locked, in as many transfers as that takes. Either all
// of them or none must be out.
void claim_in_batches(const std::shared_ptr<PagedSpace>& space, uintptr_t base, Region& region,
                      const PageSet& pages, Slots& slots, std::vector<Transfer>& into);

// Claims those of the pages that are out and unclaimed. Takes the locks that it needs.
void claim_pages_out(const std::shared_ptr<PagedSpace>& space, uintptr_t base, const PageSet& pages,
                     Slots& slots, std::vector<Transfer>& into);

}  // namespace spillway::pager
