#include "pager/transfer.h"

#include <algorithm>

namespace spillway::pager {

Transfer Transfer::claim(std::shared_ptr<AddressSpace> space, uintptr_t base, const PageSet& pages,
                         Slots& slots) {
  Region& region = space->map().find_or_add(base, monotonic_now());
  Transfer transfer{.space = std::move(space), .base = base, .pages = pages};
  region.arriving |= pages;
  if (!(pages & region.out).empty()) {
    size_t count = 0;
    pages.for_each([&](size_t page) {
      CHECK(count < kMaxBatchPages && region.out.has(page));
      transfer.slots[count++] = region.slot(page);
    });
    slots.share(std::span(transfer.slots).first(count));
  }
  return transfer;
}

void claim_in_batches(const std::shared_ptr<AddressSpace>& space, uintptr_t base,
                      const PageSet& pages, bool backwards, Slots& slots,
                      std::vector<Transfer>& into) {
  const auto first = std::ssize(into);
  for (size_t page = pages.next(0); page < kRegionPages;) {
    PageSet batch;
    for (size_t count = 0; count < kMaxBatchPages && page < kRegionPages; ++count) {
      batch.add(page);
      page = pages.next(page + 1);
    }
    into.push_back(Transfer::claim(space, base, batch, slots));
  }
  if (backwards) {
    std::reverse(into.begin() + first, into.end());
  }
}

}  // namespace spillway::pager
