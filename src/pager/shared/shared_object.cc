#include "pager/shared/shared_object.h"

#include <thread>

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

SharedObject::Detector SharedObject::detector() {
  const std::lock_guard lock(mutex_);
  return detector_;
}

bool SharedObject::is_evictable() {
  const std::lock_guard lock(mutex_);
  return detector_ && !being_opened_;
}

bool SharedObject::make_evictable(Detector detector, uint64_t opens) {
  const std::lock_guard lock(mutex_);
  if (opens != opens_ || being_opened_ || detector_) {
    return false;
  }
  detector_ = std::move(detector);
  return true;
}

void SharedObject::drop_detector() {
  Detector dropped;  // Freeing the file takes too long to do it under the lock.
  const std::lock_guard lock(mutex_);
  detector_.swap(dropped);
}

bool SharedObject::begin_open() {
  const std::lock_guard lock(mutex_);
  being_opened_ = true;
  ++opens_;
  return detector_ != nullptr;
}

void SharedObject::end_open(bool allowed) {
  if (allowed) {
    drop_detector();
  }
  const std::lock_guard lock(mutex_);
  being_opened_ = false;
}

uint64_t SharedObject::opens() {
  const std::lock_guard lock(mutex_);
  return opens_;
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

Status SharedObject::forget_removed(uintptr_t base, Region& region) {
  if (const Detector armed = region.out().empty() ? nullptr : detector()) {
    TRY_ASSIGN(const PageSet removed, armed->unarmed(base - kOrigin, region.out()));
    if (!removed.empty()) {
      region.forget(removed);
    }
  }
  return {};
}

Status SharedObject::forget_removed() {
  Status outcome;
  for_each(positions(), [&](uintptr_t base, Region& region) {
    outcome = outcome ? forget_removed(base, region) : outcome;
  });
  return outcome;
}

void SharedObject::settle_removal(Range advised) {
  const Detector armed = detector();
  if (!armed) {
    return;
  }
  Result<Fd> file = armed->open();
  for (; !file; file = armed->open()) {
    std::this_thread::sleep_for(1ms);  // The pager is short of descriptors or of memory.
  }
  // A seek takes the file's lock, which a punch holds throughout.
  const uint64_t from = advised.empty() ? bytes_ : advised.start - kOrigin;
  const off_t data = ::lseek(file->get(), static_cast<off_t>(from), SEEK_DATA);
  const bool all_holes = data < 0 ? errno == ENXIO : kOrigin + data >= advised.end;
  for_each(advised, [&](uintptr_t base, Region& region) {
    (void)forget_removed(base, region);  // Each page-in asks again.
    if (all_holes) {
      region.forget(PageSet::within(base, advised) - region.out() - region.arriving());
    }
  });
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
