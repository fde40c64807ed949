#pragma once

#include <map>
#include <memory>

#include "pager/pages/fingerprint.h"
#include "pager/pages/page_set.h"
#include "pager/pages/slots.h"
#include "pager/patterns/heat.h"
#include "pager/patterns/rewrites.h"

namespace spillway::pager {

// What the pager knows of 2 MiB of an address space. A page that is not `out` and not in memory
// reads as zeros. It shares no cache line with the tree's links, which every lookup reads.
struct alignas(64) Region {
  Region(uintptr_t base, Instant now) : heat(base, now) {}

  Slot slot(size_t page) const { return slots.empty() ? kNoSlot : slots[page]; }
  // Returns the one before.
  Slot set_slot(size_t page, Slot slot);
  // What a missing page must be filled from; kNoSlot stands for zeros.
  Slot source(size_t page) const { return out.has(page) ? slot(page) : kNoSlot; }

  PageSet out;       // The contents are in the slot, and nowhere else.
  PageSet arriving;  // A transfer is under way, and will wake whoever waits for the page.
  PageSet resident;  // A hint. It includes the zero page, which a write replaces unseen.
  // The program has discarded these, but the kernel may not have acted yet. Evicting one now could
  // bring its old contents back later, in place of zeros.
  PageSet doomed;

  // Empty, or one for each page. A resident page may keep the slot that it came from, and then the
  // fingerprint of that slot's contents.
  std::vector<Slot> slots;
  std::vector<Fingerprint> fingerprints;
  uint16_t pages_with_slots = 0;
  Instant kept_since{};
  Rewrites rewrites;

  Heat heat;
  // Pages that the last sweep passed over as dear to evict, and since when such pages have been.
  uint16_t awkward_pages = 0;
  Instant awkward_since{};
};

// The regions of one address space. It owns one reference to each slot that it names. There is a
// region for every page of watched memory that is mapped or out. Not thread-safe.
class PageMap {
 public:
  explicit PageMap(Slots& slots) : slots_(slots) {}
  PageMap(PageMap&&) = default;
  ~PageMap() { forget(kUserAddresses); }

  Region* find(uintptr_t address);
  Region& find_or_add(uintptr_t address, Instant now);

  // Visits (base, region) in order. The visitor may not add or erase.
  void for_each(Range range, const auto& visit) {
    for (auto next = regions_.lower_bound(region_of(range.start));
         next != regions_.end() && next->first < range.end; ++next) {
      visit(next->first, next->second);
    }
  }
  // Where the region begins that comes so many after the first from `start`, or the end of all.
  uintptr_t skip_regions(uintptr_t start, size_t count) const;
  size_t regions() const { return regions_.size(); }
  bool has_slots(Range range);
  bool has_pages_out(Range range);
  std::vector<uintptr_t> pages_out(Range range);
  std::optional<uintptr_t> next_page_out(uintptr_t from) const;

  // Gives pages new slots, taking over the references, or kNoSlot. `slots` is indexed by page.
  void replace_slots(Region& region, const PageSet& pages, std::span<const Slot> slots);
  void drop_slots(Region& region, const PageSet& pages);
  // Lets a resident page keep its slot. False if it is likely to be rewritten, or the memory set
  // aside for that is used up.
  bool keep_slot(Region& region, size_t page, const Fingerprint& fingerprint);
  // By all maps together, at the moment. Thread-safe.
  static uint64_t most_slots_kept();
  // If that memory is used up, takes it back from the region that has stayed in for longest. A scan
  // is evicted behind, so it is the latest arrivals whose slots will be wanted.
  void make_way_for_slots_of(const Region& newcomer);

  // The range has been unmapped.
  void forget(Range range);
  // The range stays mapped, but reads as zeros from now on. Returns how many pages were resident.
  size_t discard(Range range);

  // The pages of `from`, as they would be at `to`, sharing their slots with ours.
  PageMap copy(Range from, uintptr_t to);
  // Takes in such a copy, which replaces whatever was in `range`.
  void paste(Range range, PageMap copy);
  void move(Range from, uintptr_t to);

  // What these pages hold is not known, so from now on they are out, and have no copy.
  void lose(std::span<const uintptr_t> pages);

 private:
  bool may_keep_more_slots() const;
  void tidy(Region& region);
  void copy_page(const Region& from, size_t from_page, Region& to, size_t to_page);

  Slots& slots_;
  std::map<uintptr_t, Region> regions_;
};

}  // namespace spillway::pager
