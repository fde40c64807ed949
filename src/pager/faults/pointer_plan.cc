#include "pager/faults/pointer_plan.h"

#include <algorithm>

namespace spillway::pager {
namespace {

static_assert(PointerWalks::kLargestWindow <= kMaxBatchPages);

bool is_missing(PageMap& map, uintptr_t address) {
  Region* region = map.find(address);
  if (region == nullptr) {
    return false;
  }
  const std::lock_guard lock(*region);
  return region->out().has(index_in_region(address)) &&
         !region->arriving().has(index_in_region(address));
}

class SpaceMemory final : public PointerWalks::Memory {
 public:
  SpaceMemory(PagedSpace& space, const MemoryView& view) : space_(space), view_(view) {}

  bool peek(uintptr_t address, std::span<uint64_t> into) override {
    const Range range{address, address + into.size_bytes()};
    return may_read(range.start) && may_read(range.end - 1) &&
           view_.peek(std::array{range}, std::as_writable_bytes(into).data());
  }

  std::vector<size_t> find_missing(std::span<const uint64_t> addresses, size_t most) override {
    std::vector<size_t> places;
    const std::shared_lock layout(space_.layout_lock());
    for (size_t i = 0; i < addresses.size() && places.size() < most; ++i) {
      if (is_missing(space_.map(), addresses[i])) {
        places.push_back(i);
      }
    }
    return places;
  }

 private:
  // A stray pointer could lead to a file or a device, and reading those can block or do harm.
  bool may_read(uintptr_t address) {
    std::shared_lock layout(space_.layout_lock());
    if (Region* region = space_.map().find(address)) {
      const std::lock_guard lock(*region);
      if (const size_t page = index_in_region(address);
          (region->resident() | region->out()).has(page)) {
        return region->resident().has(page);
      }
    }
    layout.unlock();
    return is_unregistered_but_present(address);
  }

  // The map knows nothing of a small new mapping, which is just where an array is likely to be.
  bool is_unregistered_but_present(uintptr_t address) const {
    const auto mapping = view_.mapping_from(address);
    bool present = false;
    if (mapping && mapping->anonymous && mapping->range.start <= address) {
      view_.scan(Range::of_pages(round_down(address, kPageSize), 1),
                 [&](Range, Residence) { present = true; });
    }
    return present;
  }

  PagedSpace& space_;
  const MemoryView& view_;
};

}  // namespace

std::vector<Transfer> plan_for_pointers(const std::shared_ptr<PagedSpace>& space,
                                        PointerWalks& walks, const FaultSample& fault,
                                        Slots& slots) {
  const auto injected = space->process().injected();
  if (!injected) {
    return {};
  }
  SpaceMemory memory(*space, injected->view);
  std::vector<uintptr_t> pages = walks.note_fault(fault, memory);
  if (pages.empty()) {
    return {};
  }
  std::ranges::sort(pages);
  std::vector<Transfer> transfers;
  const std::shared_lock layout(space->layout_lock());
  for (auto next = pages.begin(); next != pages.end();) {
    const uintptr_t base = region_of(*next);
    PageSet chosen;
    for (; next != pages.end() && region_of(*next) == base; ++next) {
      chosen.add(index_in_region(*next));
    }
    if (Region* region = space->map().find(base)) {
      const std::lock_guard lock(*region);
      claim_in_batches(space, base, *region, chosen & region->unclaimed(), slots, transfers);
      region->heat.note_expected(monotonic_now());
    }
  }
  return transfers;
}

}  // namespace spillway::pager
