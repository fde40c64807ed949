#include "pager/spaces/region.h"

#include <utility>

namespace spillway::pager {

Slot Region::exchange_slot(size_t page, Slot slot) {
  if (!table_) {
    table_ = std::make_unique<SlotOfPage>();
  }
  const Slot before = std::exchange((*table_)[page], slot);
  pages_with_slots_ += (slot != kNoSlot ? 1 : 0) - (before != kNoSlot ? 1 : 0);
  if (pages_with_slots_ == 0) {
    table_.reset();
  }
  return before;
}

void Region::drop_slots(const PageSet& pages) {
  SlotOfPage dropped;
  size_t count = 0;
  for (size_t page = pages.next(0); page < kRegionPages && table_; page = pages.next(page + 1)) {
    dropped[count++] = exchange_slot(page, kNoSlot);
  }
  slots_.release(std::span(dropped).first(count));
}

void Region::note_arrived(const PageSet& pages, bool keep_slots) {
  PageSet kept = slots_.are_scarce() ? PageSet() : pages & out_;
  if (!keep_slots) {
    // One that a relative has too takes no more room. The transfer has the second reference.
    (pages & out_).for_each([&](size_t page) {
      if (slot(page) == kNoSlot || slots_.references(slot(page)) <= 2) {
        kept.remove(page);
      }
    });
  }
  drop_slots(pages - kept);
  out_ -= pages;
  arriving_ -= pages;
  discard_pending_ -= pages;
  resident_ |= pages;
}

void Region::note_evicted(const PageSet& pages, SlotOfPage& slots) {
  pages.for_each([&](size_t page) { slots[page] = exchange_slot(page, slots[page]); });
  out_ |= pages;
  unmarked_ -= pages;
  resident_ -= pages;
}

void Region::resolve_aliases(const PageSet& pages, const SlotOfPage& aliases) {
  SlotOfPage replaced;
  size_t count = 0;
  (pages & unclaimed()).for_each([&](size_t page) {
    if (slot(page) == aliases[page]) {
      const Slot original = slots_.original_of(aliases[page]);
      slots_.share(std::array{original});
      replaced[count++] = exchange_slot(page, original);
      if (original == kNoSlot) {
        out_.remove(page);
      }
    }
  });
  slots_.release(std::span(replaced).first(count));
}

void Region::lose(const PageSet& pages) {
  pages.for_each([&](size_t page) {
    std::array<Slot, 1> slot;
    slots_.allocate(slot);
    slots_.set_lost(slot[0]);
    slots_.release(std::array{exchange_slot(page, slot[0])});
  });
  out_ |= pages;
  arriving_ -= pages;
}

void Region::set_mapped(const PageSet& pages) {
  resident_ = pages;
  discard_pending_ &= pages;
}

void Region::forget(const PageSet& pages) {
  drop_slots(pages);
  out_ -= pages;
  arriving_ -= pages;
  resident_ -= pages;
  discard_pending_ -= pages;
  std::erase_if(waiters, [&](const Waiter& waiter) { return pages.has(waiter.page); });
}

void Region::discard(const PageSet& pages) {
  forget(pages);
  discard_pending_ |= pages;
}

void Region::end_pending_discards() {
  resident_ |= std::exchange(discard_pending_, {});
}

void Region::copy_page(size_t page, const Region& from, size_t from_page) {
  if (from.resident_.has(from_page)) {
    resident_.add(page);
  }
  if (from.discard_pending_.has(from_page)) {
    discard_pending_.add(page);
  }
  if (from.out_.has(from_page)) {
    out_.add(page);
    from.unmarked_.has(from_page) ? unmarked_.add(page) : unmarked_.remove(page);
    slots_.share(std::array{from.slot(from_page)});
    exchange_slot(page, from.slot(from_page));
  }
}

}  // namespace spillway::pager
