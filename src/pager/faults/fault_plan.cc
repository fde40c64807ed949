#include "pager/faults/fault_plan.h"

#include <algorithm>

#include "pager/shared/shared_transfer.h"

namespace spillway::pager {
namespace {

// Other threads change the map while the policy looks at it, so each region is looked at again when
// its pages are claimed.
class Planner final : public PageView {
 public:
  Planner(const std::shared_ptr<PagedSpace>& space, const Userfaultfd::Fault& fault, Slots& slots,
          std::shared_ptr<const SharedMapping> shared)
      : space_(space), fault_(fault), slots_(slots), shared_(std::move(shared)) {}

  std::optional<FaultPlan> plan(const std::optional<FetchPolicy::Conditions>& conditions) && {
    std::unique_lock lock(region_);
    plan_.paged_out = region_.out().has(index_);
    const bool on_its_way = region_.arriving().has(index_);
    // A fault can be both sampled and read.
    if (plan_.paged_out && !note_waiter() && on_its_way) {
      return std::nullopt;
    }
    if (plan_.paged_out) {
      region_.heat.note_fault(index_, now_);
    }
    if (!conditions) {
      region_.heat.note_singled_out(
          PageSet::only(index_));  // So that the busiest pages are spared.
    }
    // Most likely it has arrived since the fault, which then says nothing of what is needed next.
    const bool outdated = !plan_.paged_out && region_.resident().has(index_);
    lock.unlock();

    const FetchPolicy::Fault seen{page_ + fault_.offset, plan_.paged_out, on_its_way, now_};
    ThreadPolicies& policies = shared_ ? shared_->object->policies : space_->policies;
    const Fetch fetch = conditions && !outdated
                            ? policies.choose(fault_.thread, seen, *conditions, *this)
                            : Fetch();
    std::span parts(fetch.parts);
    const bool with_fault = !on_its_way && !parts.empty();
    claim_demand(with_fault ? parts[0].pages : PageSet());
    for (const Fetch::Part& part : parts.subspan(with_fault ? 1 : 0)) {
      claim_ahead(part, fetch.backwards);
    }
    if (fault_.write && fetch.continues_run) {
      std::ranges::for_each(plan_.ahead, [](Transfer& transfer) { transfer.for_writing = true; });
      if (plan_.demand) {
        plan_.demand->for_writing = true;
      }
    }
    if (shared_) {
      std::ranges::for_each(plan_.ahead, [&](Transfer& transfer) { transfer.shared = shared_; });
    }
    plan_.random = fetch.random;
    return std::move(plan_);
  }

  PageSet missing(uintptr_t base) override {
    const PageSet mapped = plan_.paged_out ? PageSet() : PageSet::within(base, mapping());
    Region* region = find(base);
    if (region == nullptr) {
      return mapped;
    }
    const std::lock_guard lock(*region);
    return missing_in(base, *region);
  }

  void update_heat(uintptr_t base, const std::function<void(Heat&)>& update) override {
    if (Region* region = find(base)) {
      const std::lock_guard lock(*region);
      update(region->heat);
    }
  }

 private:
  Region* find(uintptr_t base) { return base == base_ ? &region_ : map_.find(base); }

  PageSet missing_in(uintptr_t base, const Region& region) const {
    const PageSet within_reach = shared_ ? PageSet::within(base, mapping_) : ~PageSet();
    return plan_.paged_out ? region.unclaimed() & within_reach
                           : PageSet::within(base, mapping_) - region.out() - region.arriving() -
                                 region.resident();
  }

  // Zeros are filled in only within the faulting mapping.
  Range mapping() {
    if (mapping_.empty()) {
      const auto injected = space_->process().injected();
      const auto found = injected ? injected->view.mapping_from(fault_.page) : std::nullopt;
      mapping_ = found && found->range.contains(fault_.page) ? found->range
                                                             : Range::of_pages(fault_.page, 1);
    }
    return mapping_;
  }

  // False if the thread was waiting already: one that is sent round again is on its first wait.
  bool note_waiter() {
    const bool known = std::ranges::any_of(region_.waiters, [&](const Region::Waiter& waiter) {
      return waiter.thread == fault_.thread && waiter.page == index_;
    });
    if (!known) {
      region_.waiters.push_back({fault_.thread, index_, now_});
    }
    return !known;
  }

  // Unless the page is arriving, it is claimed whatever the map says of it: `resident` is only a
  // hint, and the transfer's end is what wakes the thread.
  void claim_demand(const PageSet& along) {
    const std::lock_guard lock(region_);
    if (region_.arriving().has(index_)) {
      return;
    }
    const bool as_seen = region_.out().has(index_) == plan_.paged_out;
    const PageSet own = PageSet::only(index_);
    const PageSet others = as_seen ? (along & missing_in(base_, region_)) - own : PageSet();
    const PageSet pages = own | others.first(kMaxBatchPages - 1);
    claim_in_batches(space_, base_, region_, pages, slots_, plan_.ahead);
    plan_.demand = std::move(plan_.ahead.back());
    plan_.demand->demand = fault_;
    plan_.demand->shared = shared_;
    plan_.ahead.pop_back();
    region_.heat.note_expected(now_);
  }

  void claim_ahead(const Fetch::Part& part, bool backwards) {
    if (part.pages.empty()) {
      return;
    }
    Region& region = map_.find_or_add(part.base, now_);
    const auto first = std::ssize(plan_.ahead);
    const std::lock_guard lock(region);
    claim_in_batches(space_, part.base, region, part.pages & missing_in(part.base, region), slots_,
                     plan_.ahead);
    region.heat.note_expected(now_);
    if (backwards) {
      std::reverse(plan_.ahead.begin() + first, plan_.ahead.end());
    }
  }

  const std::shared_ptr<PagedSpace>& space_;
  const Userfaultfd::Fault& fault_;
  Slots& slots_;
  // In shared memory, the plan is made on the object's map, with positions in place of addresses.
  const std::shared_ptr<const SharedMapping> shared_;
  PageMap& map_ = shared_ ? shared_->object->map() : space_->map();
  const uintptr_t page_ = shared_ ? shared_->position_of(fault_.page) : fault_.page;
  const Instant now_ = monotonic_now();
  const uintptr_t base_ = region_of(page_);
  const size_t index_ = index_in_region(page_);
  Region& region_ = map_.find_or_add(base_, now_);
  Range mapping_ = shared_ ? shared_->positions() : Range();
  FaultPlan plan_;
};

}  // namespace

std::optional<FaultPlan> plan_for_fault(const std::shared_ptr<PagedSpace>& space,
                                        const Userfaultfd::Fault& fault,
                                        const std::optional<FetchPolicy::Conditions>& conditions,
                                        Slots& slots, const SharedObjects& objects) {
  // A page that was put into a staging area would be taken for an evicted one. The thread, which
  // may be in mlockall(), is woken when the move has ended.
  if (const auto injected = space->process().injected();
      injected && injected->helper->own_range().contains(fault.page)) {
    return std::nullopt;
  }
  const std::shared_lock layout(space->layout_lock());
  auto shared = objects.empty() ? nullptr : route_fault(objects, space, fault.page);
  if (!shared) {
    space->process().uffd().wake(Range::of_pages(fault.page, 1));
    return std::nullopt;
  }
  return Planner(space, fault, slots, *std::move(shared)).plan(conditions);
}

}  // namespace spillway::pager
