#include "pager/spaces/page_map.h"

#include <algorithm>

namespace spillway::pager {
namespace {

// Kept slots cost the pager memory for pages that are not even out, so they have a budget, shared
// by all address spaces: with what the volume keeps, 50 bytes a page, so 6.3 MiB for 512 MiB.
// A large map's own records come out of that budget, but may not take it all.
constexpr size_t kMostFingerprintedRegions = 256;
constexpr size_t kLeastFingerprintedRegions = 64;
constexpr size_t kRecordsPerFingerprintedRegion = 20;
constexpr size_t kLeastWorthATable = 2 * Sample::kPages;
std::atomic<size_t> fingerprinted_regions = 0;

}  // namespace

Slot Region::set_slot(size_t page, Slot slot) {
  slots.resize(kRegionPages, kNoSlot);
  const Slot before = std::exchange(slots[page], slot);
  pages_with_slots += (slot != kNoSlot ? 1 : 0) - (before != kNoSlot ? 1 : 0);
  return before;
}

Region* PageMap::find(uintptr_t address) {
  const auto found = regions_.find(region_of(address));
  return found == regions_.end() ? nullptr : &found->second;
}

Region& PageMap::find_or_add(uintptr_t address, Instant now) {
  return regions_.try_emplace(region_of(address), region_of(address), now).first->second;
}

uintptr_t PageMap::skip_regions(uintptr_t start, size_t count) const {
  const auto next =
      std::ranges::next(regions_.lower_bound(start), static_cast<ptrdiff_t>(count), regions_.end());
  return next == regions_.end() ? kUserAddresses.end : next->first;
}

bool PageMap::has_slots(Range range) {
  return !range.empty() &&
         std::any_of(regions_.lower_bound(region_of(range.start)), regions_.lower_bound(range.end),
                     [](const auto& entry) { return !entry.second.slots.empty(); });
}

bool PageMap::has_pages_out(Range range) {
  bool found = false;
  for_each(range, [&](uintptr_t base, const Region& region) {
    found = found || !(region.out & PageSet::within(base, range)).empty();
  });
  return found;
}

std::optional<uintptr_t> PageMap::next_page_out(uintptr_t from) const {
  for (auto next = regions_.lower_bound(region_of(from)); next != regions_.end(); ++next) {
    const auto& [base, region] = *next;
    if (const size_t page = region.out.next(from > base ? index_in_region(from) : 0);
        page < kRegionPages) {
      return base + page * kPageSize;
    }
  }
  return std::nullopt;
}

std::vector<uintptr_t> PageMap::pages_out(Range range) {
  std::vector<uintptr_t> pages;
  for_each(range, [&](uintptr_t base, const Region& region) {
    (region.out & PageSet::within(base, range)).for_each([&](size_t page) {
      pages.push_back(base + page * kPageSize);
    });
  });
  return pages;
}

void PageMap::replace_slots(Region& region, const PageSet& pages, std::span<const Slot> slots) {
  if (region.slots.empty() && slots.empty()) {
    return;
  }
  std::array<Slot, kRegionPages> old;
  size_t count = 0;
  pages.for_each([&](size_t page) {
    old[count++] = region.set_slot(page, slots.empty() ? kNoSlot : slots[page]);
  });
  slots_.release(std::span(old).first(count));
  tidy(region);
}

void PageMap::drop_slots(Region& region, const PageSet& pages) {
  region.out -= pages;
  replace_slots(region, pages, {});
}

// Frees the tables that have nothing left to say.
void PageMap::tidy(Region& region) {
  if (!region.fingerprints.empty() && region.pages_with_slots == region.out.size()) {
    region.fingerprints = std::vector<Fingerprint>();
    --fingerprinted_regions;
  }
  if (region.pages_with_slots == 0) {
    region.slots = std::vector<Slot>();
  }
}

uint64_t PageMap::most_slots_kept() {
  return fingerprinted_regions * kRegionPages;
}

bool PageMap::may_keep_more_slots() const {
  return fingerprinted_regions < kLeastFingerprintedRegions ||
         fingerprinted_regions + regions_.size() / kRecordsPerFingerprintedRegion <
             kMostFingerprintedRegions;
}

bool PageMap::keep_slot(Region& region, size_t page, const Fingerprint& fingerprint) {
  if (!region.rewrites.worth_keeping_slots()) {
    return false;
  }
  if (region.fingerprints.empty()) {
    if (!may_keep_more_slots() || region.pages_with_slots < kLeastWorthATable) {
      return false;
    }
    ++fingerprinted_regions;
    region.fingerprints.resize(kRegionPages);
    region.kept_since = monotonic_now();
  }
  region.fingerprints[page] = fingerprint;
  return true;
}

void PageMap::make_way_for_slots_of(const Region& newcomer) {
  if (may_keep_more_slots() || !newcomer.fingerprints.empty() ||
      !newcomer.rewrites.worth_keeping_slots()) {
    return;
  }
  Region* oldest = nullptr;
  for (auto& [base, region] : regions_) {
    if (!region.fingerprints.empty() && !region.resident.empty() &&
        (oldest == nullptr || region.kept_since < oldest->kept_since)) {
      oldest = &region;
    }
  }
  if (oldest != nullptr) {
    oldest->kept_since = monotonic_now();
    // A page on its way out is neither resident nor out, and is counting on its slot.
    drop_slots(*oldest, oldest->resident - oldest->out);
  }
}

void PageMap::forget(Range range) {
  auto next = regions_.lower_bound(region_of(range.start));
  while (next != regions_.end() && next->first < range.end) {
    Region& region = next->second;
    const PageSet gone = PageSet::within(next->first, range);
    drop_slots(region, gone);
    region.arriving -= gone;
    region.resident -= gone;
    region.doomed -= gone;
    next = gone.size() == kRegionPages ? regions_.erase(next) : std::next(next);
  }
}

size_t PageMap::discard(Range range) {
  size_t resident = 0;
  for_each(range, [&](uintptr_t base, Region& region) {
    const PageSet gone = PageSet::within(base, range);
    resident += (region.resident & gone).size();
    drop_slots(region, gone);
    region.arriving -= gone;
    region.resident -= gone;
    region.doomed |= gone;
  });
  return resident;
}

void PageMap::copy_page(const Region& from, size_t from_page, Region& to, size_t to_page) {
  if (from.resident.has(from_page)) {
    to.resident.add(to_page);
  }
  if (from.doomed.has(from_page)) {
    to.doomed.add(to_page);
  }
  if (from.out.has(from_page)) {
    to.out.add(to_page);
    to.set_slot(to_page, from.slots[from_page]);
  }
}

PageMap PageMap::copy(Range from, uintptr_t to) {
  PageMap result(slots_);
  for_each(from, [&](uintptr_t base, const Region& region) {
    Region* target = nullptr;
    PageSet::within(base, from).for_each([&](size_t page) {
      const uintptr_t address = base + page * kPageSize - from.start + to;
      if (target == nullptr || index_in_region(address) == 0) {
        target = &result.find_or_add(address, {});
        target->heat = region.heat;
      }
      copy_page(region, page, *target, index_in_region(address));
    });
  });
  for (const auto& [base, region] : result.regions_) {
    slots_.share(region.slots);
  }
  return result;
}

void PageMap::move(Range from, uintptr_t to) {
  PageMap pages = copy(from, to);
  forget(from);
  paste({to, to + from.bytes()}, std::move(pages));
}

void PageMap::lose(std::span<const uintptr_t> pages) {
  std::array<Slot, kRegionPages> by_page{};
  for (const uintptr_t page : pages) {
    const auto empty_slot = std::span(by_page).subspan(index_in_region(page), 1);
    slots_.allocate(empty_slot);
    slots_.written(empty_slot);
    Region& region = find_or_add(page, {});
    const PageSet one = PageSet::within(region_of(page), Range::of_pages(page, 1));
    region.out |= one;
    replace_slots(region, one, by_page);
  }
}

void PageMap::paste(Range range, PageMap copy) {
  forget(range);
  regions_.merge(copy.regions_);
  // What is left are the ends, which share a region with a neighbour.
  for (const auto& [base, piece] : copy.regions_) {
    Region& region = regions_.at(base);
    PageSet::within(base, range).for_each([&, &from = piece](size_t page) {
      copy_page(from, page, region, page);
    });
    slots_.share(piece.slots);
  }
}

}  // namespace spillway::pager
