#include "pager/policy/fetch_policy.h"

#include <algorithm>

#include "base/knob.h"

namespace spillway::pager {
namespace {

// A fault's cost is this many pages at the least, and more where the network is slow.
#define kLeastFaultCost float(KNOB("FC", 10))
constexpr Duration kTimePerPage = 40us;
#define kFirstTouchCost float(KNOB("ZC", 32))
// With more pages than this, a fault has fetched a block rather than a record.
constexpr size_t kMostPagesOfRecord = 8;

// What the policy may read ahead: all that is missing, but for a probe.
class WithoutProbe final : public PageView {
 public:
  WithoutProbe(PageView& view, uintptr_t base, const PageSet& missing)
      : view_(view), base_(base), missing_(missing) {}

  PageSet missing(uintptr_t base) override {
    return base == base_ ? missing_ : view_.missing(base);
  }
  void update_heat(uintptr_t base, const std::function<void(Heat&)>& update) override {
    view_.update_heat(base, update);
  }

 private:
  PageView& view_;
  const uintptr_t base_;
  const PageSet missing_;
};

// They come with the fault if all fit into one request.
void add_the_rest(uintptr_t base, PageSet pages, Fetch& fetch) {
  for (const Fetch::Part& part : fetch.parts) {
    pages -= part.base == base ? part.pages : PageSet();
  }
  if (PageSet& first = fetch.parts[0].pages; (first | pages).size() <= kMaxFaultPages) {
    first |= pages;
  } else {
    fetch.parts.push_back({base, pages});
  }
}

}  // namespace

Fetch FetchPolicy::choose(const Fault& fault, const Outlook& outlook, PageView& view) {
  Fetch fetch;
  if ((fault.paged_out &&
       strided_.continue_stride(fault.address, fault.on_its_way, fault.now, view, fetch)) ||
      fault.on_its_way) {
    return fetch;
  }
  const uintptr_t page = round_down(fault.address, kPageSize);
  const uintptr_t base = region_of(page);
  Sequential& sequential = fault.paged_out ? page_ins_ : first_touches_;
  FaultAround& fault_around = fault.paged_out ? shared_.page_ins : shared_.first_touches;
  const auto by_round_trip = static_cast<float>(outlook.round_trip / kTimePerPage);
  Sequential::Costs costs{
      fault.paged_out ? std::max(kLeastFaultCost, by_round_trip) : kFirstTouchCost,
      outlook.largest_window};

  PageSet missing = view.missing(base);
  bool on_probe = false;
  if (!sequential.is_marker(page)) {
    const FaultAround::Stakes stakes{costs.fault * float(KNOB("GAIN", 1)), outlook.return_rate};
    view.update_heat(base, [&](Heat& heat) {
      FaultAround::Activity& activity = fault.paged_out ? heat.page_ins : heat.first_touches;
      on_probe = fault_around.ends_probe(activity, index_in_region(page), fault.now);
      if (!on_probe) {
        costs.around =
            fault_around.choose(activity, index_in_region(page), missing, stakes, fault.now);
      }
      if (const auto probe = activity.probe(fault.now)) {
        missing.remove(*probe);
      }
    });
  }
  WithoutProbe unprobed(view, base, missing);
  const bool continued = sequential.continue_run(page, costs, unprobed, fetch);
  if (!continued && on_probe) {
    fetch.add(page);
    return fetch;
  }
  if (!continued) {
    sequential.start_run(page, costs, unprobed, fetch);
  }
  add_the_rest(base, costs.around & missing, fetch);
  if (fault.paged_out) {
    note_in_heat(fault, continued, view, fetch);
  }
  return fetch;
}

void FetchPolicy::note_in_heat(const Fault& fault, bool continued, PageView& view, Fetch& fetch) {
  const uintptr_t own = region_of(fault.address);
  if (continued) {
    const Range passed = page_ins_.passed();
    for (uintptr_t base = region_of(passed.start); base < passed.end; base += kRegionBytes) {
      if (base != own) {
        view.update_heat(base, [&](Heat& heat) { heat.note_passed(fault.now); });
      }
    }
    return;
  }
  fetch.random = fetch.parts.size() == 1 && fetch.parts[0].pages.size() <= kMostPagesOfRecord;
  if (fetch.random) {
    strided_.note_stray(fault.address);
    view.update_heat(own, [&](Heat& heat) {
      heat.note_singled_out(PageSet::only(index_in_region(fault.address)));
    });
  } else if (page_ins_.faults_per_page() * kMostPagesOfRecord < 1) {
    strided_ = {};  // Blocks at a fixed distance are no column.
  }
}

}  // namespace spillway::pager
