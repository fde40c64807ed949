#include "pager/policy/fetch_policy.h"

#include <algorithm>

namespace spillway::pager {
namespace {

// A fault's cost is this many pages at the least, and more where the network is slow.
constexpr float kLeastFaultCost = 10;
constexpr Duration kTimePerPage = 40us;
constexpr float kFirstTouchCost = 128;
// Random faults hit the frontier of any run sooner or later. This keeps that chance to a tenth.
constexpr size_t kPagesOutPerPatience = 40;
constexpr size_t kLeastPatience = 128;
// With more pages than this, a fault has fetched a block rather than a record.
constexpr size_t kMostPagesOfRecord = 8;

// How many pages may be fetched to save one fault. Each of them costs its own transfer, and also
// the faults that follow from evicting another page to make room for it.
float fault_cost_in_pages(const FetchPolicy::Conditions& conditions) {
  const float transfers_per_fault =
      std::max(kLeastFaultCost, static_cast<float>(conditions.round_trip / kTimePerPage));
  return 1 / (1 / transfers_per_fault + conditions.faults_per_evicted_page);
}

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

PageSet pages_in(const Fetch& fetch, uintptr_t base) {
  PageSet pages;
  for (const Fetch::Part& part : fetch.parts) {
    pages |= part.base == base ? part.pages : PageSet();
  }
  return pages;
}

// They come with the fault if all fit into one request.
void add_more(uintptr_t base, const PageSet& pages, Fetch& fetch) {
  if (PageSet& first = fetch.parts[0].pages; (first | pages).size() <= kMaxFaultPages) {
    first |= pages;
  } else {
    fetch.parts.push_back({base, pages});
  }
}

}  // namespace

Fetch FetchPolicy::choose(const Fault& fault, const Conditions& conditions, PageView& view) {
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
  const auto activity = fault.paged_out ? &Heat::page_ins : &Heat::first_touches;
  const Sequential::Costs costs{
      fault.paged_out ? fault_cost_in_pages(conditions) : kFirstTouchCost,
      std::max(kLeastPatience, conditions.pages_out / kPagesOutPerPatience),
      conditions.largest_window};

  PageSet missing = view.missing(base);
  bool on_probe = false;
  view.update_heat(base, [&](Heat& heat) {
    on_probe = fault_around.ends_probe(heat.*activity, index_in_region(page), fault.now);
    missing -= (heat.*activity).probe(fault.now);
  });
  WithoutProbe unprobed(view, base, missing);
  if (!sequential.continue_run(page, costs, unprobed, fetch)) {
    if (on_probe) {
      fetch.add(page);
      return fetch;
    }
    sequential.start_run(page, costs, unprobed, fetch);
  }
  if (!sequential.is_scan()) {
    PageSet more;
    missing -= pages_in(fetch, base);
    view.update_heat(base, [&](Heat& heat) {
      more = fault_around.choose(
          heat.*activity, index_in_region(page), missing,
          {costs.fault, sequential.faults_per_page(), conditions.return_rate}, fault.now);
    });
    if (!more.empty()) {
      sequential.pass_over(more, unprobed);
      add_more(base, more, fetch);
    }
  }
  if (fault.paged_out) {
    note_in_heat(fault, view, fetch);
  }
  return fetch;
}

void FetchPolicy::note_in_heat(const Fault& fault, PageView& view, Fetch& fetch) {
  const uintptr_t own = region_of(fault.address);
  if (fetch.continues_run) {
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
