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

void PageMap::set_unmarked(uintptr_t base, Region& region, const PageSet& pages) {
  region.set_unmarked(pages);
  const std::lock_guard lock(with_unmarked_mutex_);
  if (pages.empty()) {
    with_unmarked_.erase(base);
  } else {
    with_unmarked_.insert(base);
  }
}

bool PageMap::has_unmarked() const {
  const std::lock_guard lock(with_unmarked_mutex_);
  return !with_unmarked_.empty();
}

void PageMap::note_outlived(const RangeSet& pages) {
  const std::lock_guard lock(with_unmarked_mutex_);
  outlived_ |= pages;
}

bool PageMap::has_pages_out(Range range) {
  bool found = false;
  for_each(range, [&](uintptr_t base, const Region& region) {
    found = found || !(region.out() & PageSet::within(base, range)).empty();
  });
  return found;
}

RangeSet PageMap::pages_out(const RangeSet& among) {
  RangeSet pages;
  for (const Range range : among) {
    for_each(range, [&](uintptr_t base, const Region& region) {
      (region.out() & PageSet::within(base, range)).for_each_run(base, [&](Range run) {
        pages.append(run);
      });
    });
  }
  return pages;
}

RangeSet PageMap::resident(Range range) {
  RangeSet pages;
  for_each(range, [&](uintptr_t base, const Region& region) {
    region.resident().for_each_run(base, [&](Range run) { pages.append(run & range); });
  });
  return pages;
}

RangeSet PageMap::unmarked() {
  RangeSet pages;
  for (const uintptr_t base : std::exchange(with_unmarked_, {})) {
    if (const Region* region = find(base); region != nullptr && !region->unmarked().empty()) {
      region->unmarked().for_each_run(base, [&](Range run) { pages.append(run); });
      with_unmarked_.insert(base);
    }
  }
  return pages;
}

void PageMap::note_mapped(Range range) {
  const Instant now = monotonic_now();
  for (uintptr_t base = region_of(range.start); base < range.end; base += kRegionBytes) {
    find_or_add(base, now).note_mapped(PageSet::within(base, range));
  }
}

void PageMap::forget(const RangeSet& pages) {
  for (const Range range : pages) {
    auto next = regions_.lower_bound(region_of(range.start));
    while (next != regions_.end() && next->first < range.end) {
      next->second.forget(PageSet::within(next->first, range));
      next = next->second.is_empty() ? regions_.erase(next) : std::next(next);
    }
  }
}

void PageMap::lose(const RangeSet& pages) {
  for (const Range range : pages) {
    for (uintptr_t base = region_of(range.start); base < range.end; base += kRegionBytes) {
      Region& region = find_or_add(base, monotonic_now());
      const PageSet unmarked = region.unmarked();
      region.forget(PageSet::within(base, range));
      region.lose(PageSet::within(base, range));
      set_unmarked(base, region, unmarked);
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
        if (!region.unmarked().empty()) {
          result.with_unmarked_.insert(region_of(address));
        }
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

void PageMap::paste(Range range, PageMap copy) {
  forget(range);
  regions_.merge(copy.regions_);
  with_unmarked_.merge(copy.with_unmarked_);
  // What is left are the ends, which share a region with a neighbour.
  for (const auto& [base, piece] : copy.regions_) {
    Region& region = regions_.at(base);
    PageSet::within(base, range).for_each([&, &from = piece](size_t page) {
      region.copy_page(page, from, page);
    });
  }
}

}  // namespace spillway::pager
