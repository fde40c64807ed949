#include "pager/policy/fetch_policy.h"

#include <algorithm>

#include "base/knob.h"

namespace spillway::pager {
namespace {

// A fault's cost is this many pages at the least, and more where the network is slow.
#define kLeastFaultCost float(KNOB("FC", 10))
constexpr Duration kTimePerPage = 12us;
#define kFirstTouchCost float(KNOB("ZC", 32))
// With more pages than this, a fault has fetched a block rather than a record.
constexpr size_t kMostPagesOfRecord = 8;

void add_aligned_block(uintptr_t page, size_t pages, PageView& view, Fetch& fetch) {
  if (pages > 1) {
    const uintptr_t base = region_of(page);
    const Range block = Range::of_pages(round_down(page, pages * kPageSize), pages);
    fetch.parts.push_back({base, view.missing(base) & PageSet::within(base, block)});
  }
}

}  // namespace

Fetch FetchPolicy::choose(const Fault& fault, const Outlook& outlook, PageView& view) {
  Fetch fetch;
  if (fault.paged_out) {
    choose_page_ins(fault, outlook, view, fetch);
  } else if (!fault.on_its_way) {
    choose_zeros(fault, outlook, view, fetch);
  }
  return fetch;
}

void FetchPolicy::choose_page_ins(const Fault& fault, const Outlook& outlook, PageView& view,
                                  Fetch& fetch) {
  if (strided_.continue_stride(fault.address, fault.on_its_way, fault.now, view, fetch) ||
      fault.on_its_way) {
    return;
  }
  const uintptr_t page = round_down(fault.address, kPageSize);
  const Sequential::Costs costs{
      std::max(kLeastFaultCost, static_cast<float>(outlook.round_trip / kTimePerPage)),
      outlook.largest_window};
  if (page_ins_.continue_run(page, costs, view, fetch)) {
    for (uintptr_t base = region_of(page_ins_.passed().start); base < page_ins_.passed().end;
         base += kRegionBytes) {
      if (base != region_of(page)) {
        view.update_heat(base, [&](Heat& heat) { heat.note_passed(fault.now); });
      }
    }
    return;
  }
  fetch.random = page_ins_.start_run(page, costs, view, fetch) <= kMostPagesOfRecord;
  size_t block = 1;
  if (!fetch.random) {
    strided_ = {};  // Blocks at a fixed distance are no column.
  } else {
    strided_.note_stray(fault.address);
    view.update_heat(region_of(page), [&](Heat& heat) {
      block = heat.note_fault(index_in_region(page), outlook.exchange, fault.now);
    });
  }
  add_aligned_block(page, block, view, fetch);
}

void FetchPolicy::choose_zeros(const Fault& fault, const Outlook& outlook, PageView& view,
                               Fetch& fetch) {
  const uintptr_t page = round_down(fault.address, kPageSize);
  const Sequential::Costs costs{kFirstTouchCost, outlook.largest_window};
  size_t block = 1;
  if (!first_touches_.continue_run(page, costs, view, fetch)) {
    first_touches_.start_run(page, costs, view, fetch);
    view.update_heat(region_of(page), [&](Heat& heat) { block = heat.note_first_touch(); });
  }
  add_aligned_block(page, block, view, fetch);
}

}  // namespace spillway::pager
