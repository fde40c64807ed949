#include "pager/spaces/outcome.h"

#include <algorithm>

#include "pager/spaces/move_order.h"

namespace spillway::pager {
namespace {

using Erasure = Changes::Erasure;

RangeSet registered_part_of(const RangeSet& pages, PageTable& table) {
  RangeSet part;
  for (const Range run : pages) {
    for (uintptr_t page = run.start; page < run.end; page += kPageSize) {
      if (const Range one = Range::of_pages(page, 1); table.is_registered(one)) {
        part.append(one);
      }
    }
  }
  return part;
}

}  // namespace

Outcome::Outcome(const Changes& changes, PageMap& map, PageTable& table,
                 const ThreadShowsFailure& thread_shows_failure)
    : changes_(changes) {
  const RangeSet touched = changes.touched();
  RangeSet unmarked = map.unmarked() & touched;
  marked_ = map.pages_out(touched) - unmarked;
  const bool only_discards = changes.are_all_discards();
  markers_ = table.with_markers(changes.reach_of(marked_));
  if (!marked_.empty() && !only_discards && table.is_changing()) {
    return;
  }
  const bool has_unmarked = !unmarked.empty();
  moves_ = order_of_moves(changes, marked_, markers_);

  for (const Erasure& erasure : changes.erasures()) {
    const RangeSet pages =
        unmarked.empty() ? unmarked : unmarked & changes.original_part_of(erasure);
    if (!pages.empty() && erasure.kind != Erasure::kEndOfMove &&
        (erasure.kind == Erasure::kDiscard ||
         !has_failed(erasure, pages, table, thread_shows_failure))) {
      of_unmarked_.push_back(erasure);
      gone_before_moves_ |= pages;
    }
  }
  unmarked -= gone_before_moves_;
  RangeSet marked = marked_;
  for (const Changes::Move& move : moves_) {
    marked = after(move, marked);
    unmarked = after(move, unmarked);
  }
  find_vacated(map, table);
  gone_after_moves_ = (gone_after_moves_ | marked | unmarked) - (marked & markers_) -
                      registered_part_of(unmarked, table);
  known_ = !has_unmarked || only_discards || !table.is_changing();
}

std::optional<uintptr_t> Outcome::witness_of(const Erasure& erasure) const {
  RangeSet pages = marked_ & erasure.range;
  for (const Changes::Move& move : moves_) {
    pages = pages - move.from - move.destination();
  }
  for (const Erasure& other : changes_.erasures()) {
    if (other.reading.number != erasure.reading.number) {
      pages -= other.range;
    }
  }
  return pages.empty() ? std::nullopt : std::optional(pages.first_page());
}

// If the pages are still in a registered mapping, either the call has failed and put that back, or
// a neighbour has grown into the place.
bool Outcome::has_failed(const Erasure& unmapping, const RangeSet& unmarked, PageTable& table,
                         const ThreadShowsFailure& thread_shows_failure) const {
  if (const auto witness = witness_of(unmapping)) {
    return !(markers_ & Range::of_pages(*witness, 1)).empty();
  }
  RangeSet now = unmarked;
  for (const Changes::Move& move : moves_) {
    now = after(move, now);
  }
  const RangeSet still_there = registered_part_of(now, table);
  if (still_there.empty()) {
    return false;
  }
  const Range from_below{unmapping.range.start - kPageSize, still_there.first_page() + kPageSize};
  return (moves_.empty() && !table.is_registered(from_below)) ||
         thread_shows_failure(unmapping.range);
}

// For the pages that were resident. No byte depends on this.
void Outcome::find_vacated(PageMap& map, PageTable& table) {
  for (const Erasure& erasure : changes_.erasures()) {
    RangeSet vacated;
    if (erasure.kind == Erasure::kUnmapping) {
      map.for_each(erasure.range, [&](uintptr_t base, const Region&) {
        const Range piece = erasure.range & region_range(base);
        vacated.append(table.is_registered(Range::of_pages(piece.start, 1)) ? Range() : piece);
      });
    }
    gone_after_moves_ |= vacated;
  }
  for (const Changes::Move& move : moves_) {
    gone_after_moves_ -= move.destination();
  }
}

std::vector<std::pair<uintptr_t, size_t>> Outcome::apply_to(PageMap& map) const {
  map.forget(gone_before_moves_);
  for (const Changes::Move& move : moves_) {
    map.move(move.from, move.to);
  }
  map.forget(gone_after_moves_);
  // The kernel discards only once the event has been read, so the markers may not show it yet.
  std::vector<std::pair<uintptr_t, size_t>> freed;
  for (const Erasure& erasure : changes_.erasures()) {
    if (erasure.kind == Erasure::kDiscard) {
      const RangeSet arrived =
          map.pages_out(RangeSet(erasure.range) - changes_.final_part_of(erasure));
      for (const Range range : RangeSet(erasure.range) - arrived) {
        freed.emplace_back(range.start, map.discard(range));
      }
    }
  }
  return freed;
}

}  // namespace spillway::pager
