#include "pager/shared/shared_object.h"

namespace spillway::pager {

void SharedObject::for_each(Range positions, const std::function<void(uintptr_t, Region&)>& visit) {
  constexpr size_t kRegionsAtOnce = 32;
  while (!positions.empty()) {
    const auto regions = map_.regions_from(positions.start, kRegionsAtOnce);
    for (const auto& [base, region] : regions) {
      if (base < positions.end) {
        const std::lock_guard lock(*region);
        visit(base, *region);
      }
    }
    positions.start = regions.empty() ? positions.end : regions.back().first + kRegionBytes;
  }
}

PageSet SharedObject::read_only(uintptr_t base) {
  const std::lock_guard lock(mutex_);
  const auto found = read_only_.find(base);
  return found == read_only_.end() ? PageSet() : found->second;
}

void SharedObject::note_writable(uintptr_t base, const PageSet& pages) {
  const std::lock_guard lock(mutex_);
  if (const auto found = read_only_.find(base);
      found != read_only_.end() && (found->second -= pages).empty()) {
    read_only_.erase(found);
  }
}

void SharedObject::note_all_writable() {
  const std::lock_guard lock(mutex_);
  read_only_.clear();
}

PageSet SharedObject::begin_eviction(uintptr_t base, const PageSet& pages) {
  const std::lock_guard lock(mutex_);
  CHECK(being_evicted_.insert(base).second);
  PageSet& read_only = read_only_[base];
  return pages - std::exchange(read_only, read_only | pages);
}

void SharedObject::end_eviction(uintptr_t base) {
  const std::lock_guard lock(mutex_);
  being_evicted_.erase(base);
}

// Usually the whole region, to save a fault for each of its pages. But during an eviction only the
// page, or one busy page would keep all the others in.
Range SharedObject::allow_write(uint64_t position) {
  const uintptr_t base = region_of(position);
  const std::lock_guard region(map_.find_or_add(base, monotonic_now()));
  std::unique_lock lock(mutex_);
  const Range allowed =
      being_evicted_.contains(base) ? Range::of_pages(position, 1) : region_range(base);
  lock.unlock();
  note_writable(base, PageSet::within(base, allowed));
  return allowed;
}

void SharedObject::remove(Range positions) {
  ++removals_;
  for_each(positions, [&](uintptr_t base, Region& region) {
    note_writable(base, PageSet::within(base, positions));
    region.discard(PageSet::within(base, positions));
  });
}

size_t SharedObject::doubt(Range positions) {
  ++removals_;
  size_t lost = 0;
  for_each(positions, [&](uintptr_t base, Region& region) {
    const PageSet pages = PageSet::within(base, positions);
    const PageSet out = pages & region.out();
    note_writable(base, pages);
    region.discard(pages - out);
    region.lose(out);
    lost += out.size();
  });
  return lost;
}

void SharedObject::add_waiter(const std::shared_ptr<PagedSpace>& space, uintptr_t address,
                              uint64_t position) {
  const std::lock_guard lock(mutex_);
  const auto [first, end] = waiters_.equal_range(position);
  const bool known = std::any_of(first, end, [&](const auto& entry) {
    const Waiter& waiter = entry.second;
    return waiter.address == address && !waiter.space.owner_before(space) &&
           !space.owner_before(waiter.space);
  });
  if (!known) {
    waiters_.emplace(position, Waiter{space, address});
  }
}

void SharedObject::wake_waiters(uintptr_t base, const PageSet& pages) {
  std::vector<Waiter> woken;
  {
    const std::lock_guard lock(mutex_);
    auto next = waiters_.lower_bound(base);
    while (next != waiters_.end() && region_of(next->first) == base) {
      const auto entry = next++;
      if (pages.has(index_in_region(entry->first))) {
        woken.push_back(std::move(waiters_.extract(entry).mapped()));
      }
    }
  }
  for (const Waiter& waiter : woken) {
    if (const auto space = waiter.space.lock()) {
      space->process().uffd().wake(Range::of_pages(waiter.address, 1));
    }
  }
}

void SharedMapping::copy_into(PageMap& map) const {
  map.forget(addresses);
  object->for_each(positions(), [&](uintptr_t base, const Region& region) {
    PageSet::within(base, positions()).for_each([&](size_t page) {
      const uintptr_t address = address_of(base + page * kPageSize);
      map.find_or_add(address, {}).copy_page(index_in_region(address), region, page);
    });
  });
}

Range SharedMapping::positions_of(Range range) const {
  range = range & addresses;
  return range.empty() ? Range() : Range{position_of(range.start), position_of(range.end)};
}

Range SharedMapping::addresses_of(Range range) const {
  range = range & positions();
  return range.empty() ? Range() : Range{address_of(range.start), address_of(range.end)};
}

}  // namespace spillway::pager
