#include "pager/faults/huge_page_fill.h"

#include <sys/mman.h>

namespace spillway::pager {
namespace {

constexpr Duration kHugePagePatience = 10ms;
constexpr int kMostTriesAmidChanges = 3;

bool holds_nothing(const Region& region) {
  return (region.out() | region.arriving() | region.resident()).empty();
}

bool is_untouched(PagedSpace& space, uintptr_t base) {
  const std::shared_lock layout(space.layout_lock());
  Region* region = space.map().find(base);
  if (region == nullptr) {
    return true;
  }
  const std::lock_guard lock(*region);
  return holds_nothing(*region);
}

// Gives one region a huge page of zeros, under the same rules as a copy.
class HugePageFill {
 public:
  HugePageFill(PagedSpace& space, const InjectedContext& injected, uintptr_t base)
      : space_(space), injected_(injected), helper_(*injected.helper), base_(base) {}

  bool run(MemoryBudget& budget) {
    if (!fits_a_mapping() || !kernel_would_give_one() || !claim()) {
      return false;
    }
    bool filled = false;
    if (budget.take(kRegionPages, MemoryBudget::Priority::kBulk, kHugePagePatience)) {
      if (const auto area = injected_.huge_pages.make(kHugePagePatience)) {
        filled = move_in(helper_.huge_page_area(*area));
        injected_.huge_pages.give_back(*area, filled);
      }
      budget.settle(kRegionPages);
    }
    if (!filled) {
      unclaim();
    }
    space_.process().uffd().wake(region_range(base_));  // Others may have faulted on the claim.
    return filled;
  }

 private:
  bool fits_a_mapping() const {
    const auto mapping = injected_.view.mapping_from(base_);
    return mapping && (mapping->range & region_range(base_)).bytes() == kRegionBytes &&
           mapping->protection == (PROT_READ | PROT_WRITE);
  }

  // The kernel makes a page table before it reports a fault, unless it would have used a huge page.
  bool kernel_would_give_one() {
    HugePageUse& use = space_.huge_page_use;
    if (!use.likely() && !use.check_is_due(monotonic_now())) {
      return false;
    }
    const std::unique_lock reservation(helper_, use.likely() ? kHugePagePatience : 0s);
    Result<bool> lacks = false;
    const auto ask = [&] {
      lacks = injected_.huge_pages.lacks_page_table(space_.process().uffd(), base_);
      return lacks ? 0 : lacks.error().code;
    };
    if (reservation && ask() == EAGAIN) {
      retry_exclusively(ask);
    }
    const bool would = lacks && *lacks;
    use.note(would);
    return would;
  }

  bool claim() {
    const Instant now = monotonic_now();
    const std::shared_lock layout(space_.layout_lock());
    Region& region = space_.map().find_or_add(base_, now);
    const std::lock_guard lock(region);
    if (!holds_nothing(region)) {
      return false;
    }
    region.claim(~PageSet());
    region.heat.note_expected(now);
    return true;
  }

  void unclaim() {
    const std::shared_lock layout(space_.layout_lock());
    if (Region* region = space_.map().find(base_)) {
      const std::lock_guard lock(*region);
      region->unclaim(~region->out());
    }
  }

  bool move_in(Range page) {
    const std::unique_lock reservation(helper_, kHugePagePatience);
    if (!reservation) {
      return false;
    }
    const auto move = [&] { return move_if_still_wanted(page); };
    int error = 0;
    {
      const LayoutLock::Ioctl ioctl(space_.layout_lock(), LayoutLock::kMove);
      error = move();
    }
    return (error == EAGAIN ? retry_exclusively(move) : error) == 0;
  }

  // For an attempt that the kernel has refused because an event lies unread. Returns its error.
  int retry_exclusively(const std::function<int()>& attempt) {
    const std::lock_guard lock(space_.layout_lock());
    int error = EAGAIN;
    for (int tries = 0; tries < kMostTriesAmidChanges && error == EAGAIN; ++tries) {
      space_.reader().settle_layout();
      error = attempt();
    }
    return error;
  }

  // The program may have unmapped, moved or discarded some of the region since it was claimed.
  int move_if_still_wanted(Range page) {
    Region* region = space_.map().find(base_);
    if (region == nullptr) {
      return ENOENT;
    }
    std::unique_lock lock(*region);
    if (region->arriving() - region->out() != ~PageSet()) {
      return ENOENT;
    }
    ++region->copies_in_flight;
    lock.unlock();
    const Status moved = helper_.move_exactly({page, base_});
    lock.lock();
    --region->copies_in_flight;
    if (!moved) {
      return moved.error().code;
    }
    region->note_arrived(~PageSet(), false);
    return 0;
  }

  PagedSpace& space_;
  const InjectedContext& injected_;
  Helper& helper_;
  const uintptr_t base_;
};

}  // namespace

bool fill_with_huge_page(const PageInPath& path, PagedSpace& space,
                         const Userfaultfd::Fault& fault) {
  const uintptr_t base = region_of(fault.page);
  // A read would have cost the kernel no memory at all.
  const auto injected =
      fault.write && is_untouched(space, base) ? space.process().injected() : nullptr;
  if (!injected || fault.thread == injected->helper->inner_id() ||
      !injected->huge_pages.is_available() ||
      !HugePageFill(space, *injected, base).run(path.budget)) {
    return false;
  }
  ++path.counters.first_touch_faults;
  path.counters.zero_filled += kRegionPages;
  path.counters.zero_filled_huge += kRegionPages;
  path.trace.note(Trace::Kind::kFirstTouch, space.process().short_name(),
                  Range::of_pages(fault.page, 1), fault.thread);
  return true;
}

}  // namespace spillway::pager
