#include "pager/policy/pointer_plan.h"

#include <algorithm>

namespace spillway::pager {
namespace {

static_assert(PointerWalks::kLargestWindow <= kMaxBatchPages);

bool is_missing(PageMap& map, uintptr_t address) {
  const Region* region = map.find(address);
  const size_t page = index_in_region(address);
  return region != nullptr && region->out.has(page) && !region->arriving.has(page);
}

class SpaceMemory final : public PointerWalks::Memory {
 public:
  SpaceMemory(AddressSpace& space, const MemoryView& view) : space_(space), view_(view) {}

  bool peek(uintptr_t address, std::span<uint64_t> into) override {
    const Range range{address, address + into.size_bytes()};
    return may_read(range.start) && may_read(range.end - 1) &&
           view_.peek(std::array{range}, std::as_writable_bytes(into).data());
  }

  std::vector<size_t> find_missing(std::span<const uint64_t> addresses, size_t most) override {
    std::vector<size_t> places;
    const std::lock_guard lock(space_);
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
    std::unique_lock lock(space_);
    if (const Region* region = space_.map().find(address)) {
      if (const size_t page = index_in_region(address);
          (region->resident | region->out).has(page)) {
        return region->resident.has(page);
      }
    }
    lock.unlock();
    return is_unwatched_but_present(address);
  }

  // The map knows nothing of a small new mapping, which is just where an array is likely to be.
  bool is_unwatched_but_present(uintptr_t address) const {
    const auto mapping = view_.mapping_from(address);
    bool present = false;
    if (mapping && mapping->anonymous && mapping->range.start <= address) {
      view_.scan(Range::of_pages(round_down(address, kPageSize), 1),
                 [&](Range, Residence) { present = true; });
    }
    return present;
  }

  AddressSpace& space_;
  const MemoryView& view_;
};

}  // namespace

std::vector<Transfer> plan_for_pointers(const std::shared_ptr<AddressSpace>& space,
                                        PointerWalks& walks, const FaultSample& fault,
                                        Slots& slots) {
  const auto foothold = space->foothold();
  if (!foothold) {
    return {};
  }
  SpaceMemory memory(*space, foothold->view);
  std::vector<uintptr_t> pages = walks.note_fault(fault, memory);
  if (pages.empty()) {
    return {};
  }
  std::ranges::sort(pages);
  std::vector<Transfer> transfers;
  const Instant now = monotonic_now();
  const std::lock_guard lock(*space);
  for (auto next = pages.begin(); next != pages.end();) {
    const uintptr_t base = region_of(*next);
    PageSet chosen;
    for (; next != pages.end() && region_of(*next) == base; ++next) {
      if (is_missing(space->map(), *next)) {
        chosen.add(index_in_region(*next));
      }
    }
    if (!chosen.empty()) {
      transfers.push_back(Transfer::claim(space, base, chosen, slots));
      space->map().find(base)->heat.note_expected(now);
    }
  }
  return transfers;
}

}  // namespace spillway::pager
