#include "pager/spaces/unreported_moves.h"

#include <spdlog/spdlog.h>

namespace spillway::pager {
namespace {

RangeSet pages_without_a_mapping(PageMap& map, PageTable& table) {
  RangeSet orphans;
  map.for_each(kUserAddresses, [&](uintptr_t base, const Region& region) {
    if (region.out().empty() || table.is_registered(region_range(base))) {
      return;
    }
    region.out().for_each_run(base, [&](Range run) {
      const bool whole = table.is_registered(run);
      for (uintptr_t page = run.start; !whole && page < run.end; page += kPageSize) {
        if (const Range one = Range::of_pages(page, 1); !table.is_registered(one)) {
          orphans.append(one);
        }
      }
    });
  });
  return orphans;
}

// Only in private mappings: shared memory has markers of its own.
RangeSet unknown_markers(PageMap& map, PageTable& table, Range range) {
  RangeSet unknown;
  for (const Range run : table.with_markers(range) - map.pages_out(range)) {
    unknown.append(table.is_registered(run) ? run : Range());
  }
  return unknown;
}

}  // namespace

bool has_markers(const ProcessHandle& process, Range range) {
  bool found = false;
  if (const auto injected = process.injected()) {
    injected->view.find_protected(range, [&](uintptr_t) { found = true; });
  }
  return found;
}

bool explain_markers(PagedSpace& space, uintptr_t base) {
  const std::lock_guard lock(space.layout_lock());
  space.reader().settle_layout();
  PageMap& map = space.map();
  const auto injected = space.process().injected();
  ViewedPageTable table(space.process().handles(), {injected, &injected->view});
  const RangeSet here = unknown_markers(map, table, region_range(base) & kUserAddresses);
  const RangeSet orphans = here.empty() ? here : pages_without_a_mapping(map, table);
  if (!orphans.empty()) {
    const Range from{orphans.first_page(), orphans.last_page() + kPageSize};
    const Range around{minus_or_zero(base, from.bytes()), base + kRegionBytes + from.bytes()};
    const RangeSet all = unknown_markers(map, table, around & kUserAddresses);
    if (table.is_changing() || space.process().gone()) {
      return false;
    }
    if (!all.empty() && (orphans.shifted(from, all.first_page()) - all).empty()) {
      spdlog::debug("process {} has a move that was never reported", space.process().pid());
      map.move(from, all.first_page());
      injected->view.scan(Range::of_pages(all.first_page(), from.pages()),
                          [&](Range run, Residence) { map.note_mapped(run); });
      return false;
    }
  }
  // The kernel refuses this if a change has begun.
  for (const Range run : here) {
    space.process().uffd().allow_writes(run);
  }
  return true;
}

}  // namespace spillway::pager
