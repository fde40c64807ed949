#include "pager/spaces/marker_audit.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "pager/spaces/page_table.h"

namespace spillway::pager {
namespace {

struct Mismatch {
  RangeSet without_markers;
  RangeSet unknown_markers;

  bool operator==(const Mismatch&) const = default;
};

RangeSet overwritten_cold_pages(const Changes& changes, PageMap& map) {
  RangeSet landed_on;
  for (const Changes::Move& move : changes.moves()) {
    landed_on |= move.destination();
  }
  for (const Changes::Move& move : changes.moves()) {
    landed_on -= move.from;
  }
  for (const Changes::Erasure& erasure : changes.erasures()) {
    landed_on -= landed_on.empty() ? Range() : erasure.range;
  }
  return map.pages_out(landed_on);
}

// If MREMAP_DONTUNMAP had emptied the place before it was erased, these have gone elsewhere.
RangeSet erased_cold_pages(const Changes& changes, PageMap& map, PageTable& table) {
  RangeSet erased = changes.touched();
  for (const Changes::Move& move : changes.moves()) {
    erased -= RangeSet(move.from) | move.destination();
  }
  const RangeSet cold = map.pages_out(erased) - map.unmarked();
  return cold - table.with_markers(cold);
}

// Shared memory has markers of its own.
RangeSet private_part_of(const RangeSet& pages, const MemoryView& view) {
  RangeSet part;
  std::optional<Mapping> mapping = Mapping{};
  for (Range rest : pages) {
    while (mapping && !rest.empty()) {
      if (mapping->range.end <= rest.start) {
        mapping = view.mapping_from(rest.start);
      } else {
        part.append(mapping->anonymous ? rest & mapping->range : Range());
        rest.start = std::min(rest.end, mapping->range.end);
      }
    }
  }
  return part;
}

std::optional<Mismatch> find_mismatch(const MemoryView& view, PageTable& table, PageMap& map,
                                      const Changes& changes) {
  RangeSet markers;
  if (!view.find_markers(kUserAddresses, [&](Range run) { markers.append(run); })) {
    return std::nullopt;
  }
  const RangeSet out = map.pages_out(kUserAddresses);
  const RangeSet bare = out - map.unmarked() - markers - changes.touched();
  // A lost page has poison in its place.
  return Mismatch{(bare - table.with_markers(bare)) | overwritten_cold_pages(changes, map),
                  private_part_of(markers - changes.reach_of(out | map.outlived()), view)};
}

std::optional<Remapped> move_that_explains(const Mismatch& mismatch) {
  const auto& [sources, destinations] = mismatch;
  if (sources.empty()) {
    return std::nullopt;
  }
  const Range from{sources.first_page(), sources.last_page() + kPageSize};
  const Remapped move{from, destinations.first_page()};
  return sources.shifted(from, move.to) == destinations && !from.overlaps(move.destination())
             ? std::optional(move)
             : std::nullopt;
}

std::optional<Remapped> explanation(const Mismatch& mismatch, const Changes& changes, PageMap& map,
                                    PageTable& table) {
  if (const auto move = move_that_explains(mismatch)) {
    return move;
  }
  return move_that_explains({mismatch.without_markers | erased_cold_pages(changes, map, table),
                             mismatch.unknown_markers});
}

// The move has taken resident pages along too, which would otherwise never be evicted.
void note_pages_around(uintptr_t address, const MemoryView& view, PageMap& map) {
  if (const auto mapping = view.mapping_from(address); mapping && mapping->anonymous) {
    view.scan(mapping->range, [&](Range run, Residence) { map.note_mapped(run); });
  }
}

}  // namespace

bool has_markers(ProcessHandle& process, Range pages_of_zeros) {
  bool found = false;
  if (const auto view = process.view_unless_newborn()) {
    view->find_protected(pages_of_zeros, [&](uintptr_t) { found = true; });
  }
  return found;
}

bool lacks_markers(ProcessHandle& process, Range marked_pages) {
  const auto view = process.view_unless_newborn();
  size_t found = 0;
  return view && view->find_occupied(marked_pages, [&](uintptr_t, bool) { ++found; }) &&
         found < marked_pages.pages();
}

void remove_outlived_markers(ProcessHandle& process, PageMap& map) {
  RangeSet& outlived = map.outlived();
  const auto view = outlived.empty() ? nullptr : process.view_unless_newborn();
  if (!view || process.layout_is_changing()) {
    return;
  }
  RangeSet markers;
  bool done = true;
  for (const Range run : outlived - map.pages_out(outlived)) {
    done &= view->find_markers(run, [&](Range found) { markers.append(found); });
  }
  for (const Range run : private_part_of(markers, *view)) {
    done = done && process.uffd().try_to_allow_writes(run);
  }
  if (done && !process.layout_is_changing()) {  // Or else they may have moved.
    outlived = {};
  }
}

bool lands_on_cold_pages(const Changes& changes, PageMap& map) {
  return !overwritten_cold_pages(changes, map).empty();
}

namespace {

Audit hold_against_map(ProcessHandle& process, PageMap& map, Changes& changes, bool was_shared) {
  const auto view = process.lasting_view();
  if (!view) {
    return Audit::kDone;
  }
  ViewedPageTable table(process.handles(), view);
  const auto mismatch = find_mismatch(*view, table, map, changes);
  if (mismatch == Mismatch{}) {
    return Audit::kDone;
  }
  // A move that came and was withdrawn during one look would be seen only in part.
  const bool steady = mismatch && mismatch == find_mismatch(*view, table, map, changes);
  if (process.gone()) {
    return Audit::kDone;
  }
  if (!steady || table.is_changing()) {
    return Audit::kUnsteady;
  }
  const auto& [without_markers, unknown_markers] = *mismatch;
  const RangeSet touched = changes.touched();
  if (without_markers.empty() && !was_shared) {  // They have outlived their slots.
    for (const Range run : unknown_markers - touched) {
      process.uffd().allow_writes(run);
    }
  } else if (unknown_markers.empty()) {
    spdlog::debug("process {} has lost cold pages to a call that was never reported",
                  process.pid());
    map.forget(without_markers);
  } else if (!(unknown_markers & touched).empty()) {
    return Audit::kPostponed;
  } else if (const auto move = explanation(*mismatch, changes, map, table)) {
    spdlog::debug("process {} has a move that was never reported", process.pid());
    changes.add(*move, {});
    note_pages_around(move->to, *view, map);
  } else {
    spdlog::error("{} pages of process {} are lost: a process was killed while it moved them",
                  unknown_markers.pages(), process.pid());
    map.lose(unknown_markers);
    map.forget(without_markers);
  }
  return Audit::kDone;
}

}  // namespace

Audit audit_markers(ProcessHandle& process, PageMap& map, Changes& changes) {
  const bool was_shared = process.may_have_sharer.exchange(false);
  const bool is_shared = was_shared && process.processes().size() > 1;
  const Audit audit = hold_against_map(process, map, changes, was_shared);
  if (is_shared || (was_shared && audit != Audit::kDone)) {
    process.may_have_sharer = true;
  }
  return audit;
}

}  // namespace spillway::pager
