#include "pager/policy/fault_plan.h"

#include <utility>

#include "base/size.h"

namespace spillway::pager {
namespace {

// While a thread is waiting anyway, this many pages cost it less than a second fault would.
constexpr size_t kMostWithDemand = 16;
// How far a stream looks, over resident memory, for the next missing page.
constexpr uint64_t kLookAheadBytes = 128 * kMiB;
constexpr size_t kStepsPerMissingPage = 16;  // The same for a stride.

Transfer claim_for(const Userfaultfd::Fault& fault, const std::shared_ptr<AddressSpace>& space,
                   const PageSet& pages, Slots& slots) {
  Transfer transfer = Transfer::claim(space, region_of(fault.page), pages, slots);
  transfer.demand = fault;
  return transfer;
}

// A window of read-ahead, filled region by region. Its first missing page is left out as the
// marker.
class Window {
 public:
  Window(uintptr_t& marker, size_t pages) : marker_(marker), wanted_(pages) { marker_ = 0; }

  bool full() const { return wanted_ == 0; }

  void add(uintptr_t missing) {
    if (marker_ == 0) {
      marker_ = missing;
    } else {
      chosen_.add(index_in_region(missing));
      --wanted_;
    }
  }

  // What has been chosen in the region at hand.
  PageSet end_region() { return std::exchange(chosen_, {}); }

 private:
  uintptr_t& marker_;
  size_t wanted_;
  PageSet chosen_;
};

class Planner {
 public:
  Planner(const std::shared_ptr<AddressSpace>& space, const Userfaultfd::Fault& fault,
          const Outlook& outlook, Slots& slots)
      : space_(space), fault_(fault), outlook_(outlook), slots_(slots) {}

  FaultPlan plan() && {
    // A departure holds no page that is out, and finishing one here would hold up every fault.
    if (const Region* known = space_->map().find(base_); !known || !known->out.has(index_)) {
      space_->finish_departure(Range::of_pages(fault_.page, 1));
    }
    Region& region = space_->map().find_or_add(base_, outlook_.now);
    paged_out_ = region.out.has(index_);
    const bool on_its_way = region.arriving.has(index_);
    if (paged_out_ && follow_stride(on_its_way)) {
      return std::move(plan_);
    }
    if (paged_out_) {
      space_->spans.note_fault(fault_.page);
    }
    Streams& streams = paged_out_ ? space_->page_in_streams : space_->first_touch_streams;
    const Streams::Advice advice =
        streams.note_fault(fault_.page, on_its_way, outlook_.largest_window);

    if (!on_its_way) {
      claim_demand(advice);
    } else if (paged_out_ && advice.stream == nullptr) {
      // It may be the last of a whole region to come, so it is quicker to fetch it twice.
      plan_.demand = claim_for(fault_, space_, PageSet::only(index_), slots_);
    }
    if (advice.stream != nullptr) {
      follow(*advice.stream, advice);
    } else if (!on_its_way) {
      fetch_around(region);
    }
    return std::move(plan_);
  }

 private:
  // The pages of the fault's own kind that nobody has sent for.
  PageSet missing(uintptr_t base) {
    if (!paged_out_) {
      space_->finish_departure(region_range(base));
    }
    const Region* region = space_->map().find(base);
    if (paged_out_) {
      return region == nullptr ? PageSet() : region->out - region->arriving;
    }
    const PageSet mapped = PageSet::within(base, mapping());
    return region == nullptr ? mapped : mapped - region->out - region->arriving - region->resident;
  }

  // Zeros are filled in only within the faulting mapping, and we may not know yet where that ends.
  Range mapping() {
    if (mapping_.empty()) {
      const auto foothold = space_->foothold();
      const auto found = foothold ? foothold->view.mapping_from(fault_.page) : std::nullopt;
      mapping_ = found && found->range.contains(fault_.page) ? found->range
                                                             : Range::of_pages(fault_.page, 1);
    }
    return mapping_;
  }

  void claim_demand(const Streams::Advice& advice) {
    PageSet pages = PageSet::only(index_);
    if (advice.overran) {
      Stream& stream = *advice.stream;
      const PageSet wanted = missing(base_);
      for (size_t count = 1;
           count < std::min(stream.window, kMostWithDemand) && region_of(stream.frontier) == base_;
           stream.frontier += stream.step) {
        if (wanted.has(index_in_region(stream.frontier))) {
          pages.add(index_in_region(stream.frontier));
          ++count;
        }
      }
    }
    if (advice.stream == nullptr && paged_out_) {
      const size_t out = (~missing(base_)).next(index_) - index_;
      const Range span = Range::of_pages(fault_.page, space_->spans.choose(fault_.page, out));
      space_->page_in_streams.note_fetched_alone(span);
      pages |= PageSet::within(base_, span);
    }
    plan_.demand = claim_for(fault_, space_, pages, slots_);
  }

  void follow(Stream& stream, const Streams::Advice& advice) {
    if (paged_out_) {
      space_->map().for_each(advice.passed, [&](uintptr_t base, Region& region) {
        if (base != base_) {
          region.heat.note_passed(outlook_.now);
        }
      });
    }
    space_->map().find(base_)->heat.note_expected(outlook_.now);
    if (advice.send_window) {
      // A young stream only has its frontier moved on to the next missing page.
      send_along(stream, stream.window > kMostWithDemand ? stream.window : 0);
    }
  }

  // Leaves the frontier on the first missing page beyond the window.
  void send_along(Stream& stream, size_t pages) {
    const uint64_t reach = paged_out_ ? std::min(kLookAheadBytes, stream.window * kRegionBytes / 4)
                                      : (stream.window + 1) * kPageSize;
    const uintptr_t start = stream.frontier;
    const Range search = Range{minus_or_zero(start, reach), start + reach} & kUserAddresses;
    Window window(stream.marker, pages);
    for (uintptr_t& at = stream.frontier; search.contains(at);) {
      const uintptr_t base = region_of(at);
      const PageSet candidates = missing(base);
      if (candidates.empty()) {
        at = stream.step > 0 ? base + kRegionBytes : base - kPageSize;
        continue;
      }
      for (; region_of(at) == base; at += stream.step) {
        if (candidates.has(index_in_region(at))) {
          if (window.full()) {
            break;
          }
          window.add(at);
        }
      }
      send(base, window.end_region(), stream.step < 0);
      if (region_of(at) == base) {
        return;
      }
    }
  }

  // False if the fault belongs to no stride.
  bool follow_stride(bool on_its_way) {
    const auto [stride, send_window] = space_->strides.note_fault(
        fault_.thread, fault_.page + fault_.offset, on_its_way, outlook_.now);
    if (stride != nullptr && !on_its_way) {
      plan_.demand = claim_for(fault_, space_, PageSet::only(index_), slots_);
    }
    if (send_window) {
      send_along(*stride);
    }
    return stride != nullptr;
  }

  // Leaves the frontier one step beyond the window.
  void send_along(Stride& stride) {
    const size_t most_steps = stride.window * kStepsPerMissingPage;
    size_t steps = 0;
    Window window(stride.marker, stride.window);
    for (uintptr_t& at = stride.frontier;
         !window.full() && steps < most_steps && kUserAddresses.contains(at);) {
      const uintptr_t base = region_of(at);
      const PageSet candidates = missing(base);
      for (; !window.full() && region_of(at) == base; at += stride.step, ++steps) {
        if (candidates.has(index_in_region(at))) {
          window.add(at);
        }
      }
      const PageSet chosen = window.end_region();
      send(base, chosen, stride.step < 0);
      if (!chosen.empty()) {
        space_->map().find(base)->heat.note_singled_out(chosen);
      }
    }
  }

  void fetch_around(Region& region) {
    if (paged_out_) {
      ++space_->lone_faults;
      plan_.lone = true;
      space_->strides.note_alone(fault_.thread, fault_.page + fault_.offset);
    }
    const size_t pages = paged_out_
                             ? region.heat.note_fault(index_, outlook_.exchange, outlook_.now)
                             : region.heat.note_first_touch();
    if (pages > 1) {
      const Range block = Range::of_pages(round_down(fault_.page, pages * kPageSize), pages);
      send(base_, missing(base_) & PageSet::within(base_, block), false);
    }
  }

  void send(uintptr_t base, const PageSet& pages, bool backwards) {
    if (!pages.empty()) {
      claim_in_batches(space_, base, pages, backwards, slots_, plan_.ahead);
      space_->map().find(base)->heat.note_expected(outlook_.now);
    }
  }

  const std::shared_ptr<AddressSpace>& space_;
  const Userfaultfd::Fault& fault_;
  const Outlook& outlook_;
  Slots& slots_;
  const uintptr_t base_ = region_of(fault_.page);
  const size_t index_ = index_in_region(fault_.page);
  bool paged_out_ = false;
  Range mapping_;
  FaultPlan plan_{fault_};
};

}  // namespace

FaultPlan plan_for_fault(const std::shared_ptr<AddressSpace>& space,
                         const Userfaultfd::Fault& fault, const Outlook& outlook, Slots& slots) {
  return Planner(space, fault, outlook, slots).plan();
}

FaultPlan plan_for_page_alone(const std::shared_ptr<AddressSpace>& space,
                              const Userfaultfd::Fault& fault, Instant now, Slots& slots) {
  space->finish_departure(Range::of_pages(fault.page, 1));
  Region& region = space->map().find_or_add(fault.page, now);
  const size_t index = index_in_region(fault.page);
  FaultPlan plan{fault};
  if (!region.arriving.has(index)) {
    region.heat.note_fault(index, 0, now);  // So that the busiest pages are spared.
    plan.demand = claim_for(fault, space, PageSet::only(index), slots);
  }
  return plan;
}

}  // namespace spillway::pager
