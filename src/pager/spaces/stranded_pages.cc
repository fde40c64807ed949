#include "pager/spaces/stranded_pages.h"

#include <thread>

#include "base/bytes.h"
#include "pager/pages/fingerprint.h"

namespace spillway::pager {

std::map<Slot, uintptr_t> places_of(const std::map<Slot, uintptr_t>& slots, PageMap& map) {
  std::map<Slot, uintptr_t> places;
  map.for_each(slots.empty() ? Range() : kUserAddresses, [&](uintptr_t base, const Region& region) {
    region.unclaimed().for_each([&](size_t index) {
      if (slots.contains(region.slot(index))) {
        places[region.slot(index)] = base + index * kPageSize;
      }
    });
  });
  return places;
}

void StrandedPages::track(std::map<Slot, uintptr_t> staged, const Slots& slots) {
  staged_ = std::move(staged);
  slots_ = &slots;
}

void StrandedPages::after_moves() {
  if (!claimed_.empty()) {
    claim();
  }
}

void StrandedPages::claim() {
  for (const auto& [slot, address] : places_of(staged_, map_)) {
    map_.find(address)->claim(PageSet::only(index_in_region(address)));
    claimed_[address] = slot;
  }
}

void StrandedPages::update(ForkHandler::Child& child) const {
  for (const auto& [slot, address] : places_of(staged_, *child.map)) {
    alignas(kPageSize) std::array<std::byte, kPageSize> now;
    const Slot then = slots_->original_of(slot);
    if (!process_.injected()->read(std::array{Range::of_pages(staged_.at(slot), 1)}, now.data()) ||
        (then == kNoSlot ? is_all_zeros(now.data())
                         : slots_->has_fingerprint(then, fingerprint_of(now.data())))) {
      continue;
    }
    int error = 0;
    while ((error = child.faults.copy(Range::of_pages(address, 1), now.data()).error) == ENOMEM) {
      std::this_thread::sleep_for(1ms);
    }
    if (error == 0) {
      child.map->find(address)->note_arrived(PageSet::only(index_in_region(address)), false);
    }
  }
}

// A thread that a debugger has stopped since is still among a region's waiters.
bool StrandedPages::is_awaited() const {
  return process_.uffd().has_waiters() && std::ranges::any_of(claimed_, [&](const auto& entry) {
           const Region* region = map_.find(entry.first);
           return region != nullptr &&
                  std::ranges::count(region->waiters, index_in_region(entry.first),
                                     &Region::Waiter::page) > 0;
         });
}

void StrandedPages::unclaim() {
  for (const auto& [address, slot] : std::exchange(claimed_, {})) {
    const size_t index = index_in_region(address);
    if (Region* region = map_.find(address); region != nullptr && region->source(index) == slot) {
      region->unclaim(PageSet::only(index));
      std::erase_if(region->waiters, [&](const auto& waiter) { return waiter.page == index; });
    }
    process_.uffd().wake(Range::of_pages(address, 1));
  }
}

}  // namespace spillway::pager
