#include "pager/spaces/page_map.h"

#include <algorithm>

namespace spillway::pager {

Region* PageMap::find(uintptr_t address) {
  const std::shared_lock lock(tree_mutex_);
  const auto found = regions_.find(region_of(address));
  return found == regions_.end() ? nullptr : &found->second;
}

Region& PageMap::find_or_add(uintptr_t address, Instant now) {
  if (Region* known = find(address)) {
    return *known;
  }
  const std::unique_lock lock(tree_mutex_);
  return regions_.try_emplace(region_of(address), slots_, region_of(address), now).first->second;
}

std::vector<std::pair<uintptr_t, Region*>> PageMap::regions_from(uintptr_t address, size_t most) {
  std::vector<std::pair<uintptr_t, Region*>> found;
  found.reserve(most);
  const std::shared_lock lock(tree_mutex_);
  for (auto next = regions_.lower_bound(region_of(address));
       next != regions_.end() && found.size() < most; ++next) {
    found.emplace_back(next->first, &next->second);
  }
  return found;
}

void PageMap::note_evicted(uintptr_t base, Region& region, const PageSet& pages,
                           Region::SlotOfPage& slots) {
  region.note_evicted(pages, slots);
  const std::lock_guard lock(with_pages_out_mutex_);
  with_pages_out_.insert(base);
}

bool PageMap::has_slots(Range range) {
  return !range.empty() &&
         std::any_of(regions_.lower_bound(region_of(range.start)), regions_.lower_bound(range.end),
                     [](const auto& entry) { return entry.second.has_slots(); });
}

bool PageMap::has_pages_out(Range range) {
  bool found = false;
  for_each(range, [&](uintptr_t base, const Region& region) {
    found = found || !(region.out() & PageSet::within(base, range)).empty();
  });
  return found;
}

std::optional<uintptr_t> PageMap::next_page_out(uintptr_t from) {
  for (auto next = with_pages_out_.lower_bound(region_of(from)); next != with_pages_out_.end();) {
    const uintptr_t base = *next;
    const auto found = regions_.find(base);
    const PageSet out = found == regions_.end() ? PageSet() : found->second.out();
    if (const size_t page = out.next(from > base ? index_in_region(from) : 0);
        page < kRegionPages) {
      return base + page * kPageSize;
    }
    next = out.empty() ? with_pages_out_.erase(next) : std::next(next);
  }
  return std::nullopt;
}

std::vector<uintptr_t> PageMap::pages_out(Range range) {
  std::vector<uintptr_t> pages;
  for_each(range, [&](uintptr_t base, const Region& region) {
    (region.out() & PageSet::within(base, range)).for_each([&](size_t page) {
      pages.push_back(base + page * kPageSize);
    });
  });
  return pages;
}

void PageMap::forget(Range range) {
  auto next = regions_.lower_bound(region_of(range.start));
  while (next != regions_.end() && next->first < range.end) {
    next->second.forget(PageSet::within(next->first, range));
    if (next->second.is_empty()) {
      with_pages_out_.erase(next->first);
      next = regions_.erase(next);
    } else {
      ++next;
    }
  }
}

size_t PageMap::discard(Range range) {
  size_t resident = 0;
  for_each(range, [&](uintptr_t base, Region& region) {
    const PageSet gone = PageSet::within(base, range);
    resident += (region.resident() & gone).size();
    region.discard(gone);
  });
  return resident;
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
        result.with_pages_out_.insert(region_of(address));
      }
      target->copy_page(index_in_region(address), region, page);
    });
  });
  return result;
}

void PageMap::move(Range from, uintptr_t to) {
  PageMap pages = copy(from, to);
  forget(from);
  paste({to, to + from.bytes()}, std::move(pages));
}

void PageMap::lose(std::span<const uintptr_t> pages) {
  for (const uintptr_t page : pages) {
    find_or_add(page, {}).lose(PageSet::only(index_in_region(page)));
    with_pages_out_.insert(region_of(page));
  }
}

void PageMap::paste(Range range, PageMap copy) {
  forget(range);
  regions_.merge(copy.regions_);
  with_pages_out_.merge(copy.with_pages_out_);
  // What is left are the ends, which share a region with a neighbour.
  for (const auto& [base, piece] : copy.regions_) {
    Region& region = regions_.at(base);
    PageSet::within(base, range).for_each([&, &from = piece](size_t page) {
      region.copy_page(page, from, page);
    });
  }
}

}  // namespace spillway::pager
