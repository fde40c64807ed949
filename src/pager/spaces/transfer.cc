#include "pager/spaces/transfer.h"

namespace spillway::pager {

void claim_in_batches(const std::shared_ptr<PagedSpace>& space, uintptr_t base, Region& region,
                      const PageSet& pages, Slots& slots, std::vector<Transfer>& into) {
  region.claim(pages);
  for (PageSet left = pages; !left.empty(); left -= into.back().pages) {
    Transfer& transfer = into.emplace_back(Transfer{space, base, left.first(kMaxBatchPages)});
    size_t count = 0;
    transfer.pages.for_each([&](size_t page) {
      transfer.slots[count++] = region.source(page);
      CHECK(transfer.zeros() != region.out().has(page));
    });
    slots.share(std::span(transfer.slots).first(count));
  }
}

void claim_pages_out(const std::shared_ptr<PagedSpace>& space, uintptr_t base, const PageSet& pages,
                     Slots& slots, std::vector<Transfer>& into) {
  const std::shared_lock layout(space->layout_lock());
  if (Region* region = space->map().find(base)) {
    const std::lock_guard lock(*region);
    claim_in_batches(space, base, *region, pages & region->unclaimed(), slots, into);
  }
}

}  // namespace spillway::pager
