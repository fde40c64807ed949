#include "pager/spaces/layout_race.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::pager {
namespace {

using Arrivals = std::vector<std::pair<Range, PageMap>>;

}  // namespace

LayoutRace::LayoutRace(std::optional<Remapped> first_move, std::span<const Change> others,
                       Layout final_layout)
    : final_layout_(std::move(final_layout)) {
  for (const Change& change : others) {
    if (const auto* move = std::get_if<Remapped>(&change)) {
      moves_.push_back(*move);
    } else if (const auto* removal = std::get_if<Removed>(&change)) {
      removed_.push_back(removal->range);
    } else {
      unmapped_.push_back(std::get<Unmapped>(change).range);
    }
  }
  if (first_move) {
    place_first_move(*first_move);
  }
}

// With MREMAP_DONTUNMAP the first move's call has returned, so what the others do at its
// destination may have come after it. Or it may have come before, and made the room. An unmapping
// came before if the destination is there all the same.
void LayoutRace::place_first_move(const Remapped& first_move) {
  const Range place = first_move.destination();
  bool overtaken = false;
  bool followed = false;
  for (const Range range : unmapped_) {
    if (const Range both = range & place; !both.empty()) {
      const auto covers = [&](Range other) { return other.contains(both.start); };
      const bool last = final_layout_(both.start) && !is_arrival_at(both.start);
      overtaken |= last || std::ranges::count_if(unmapped_, covers) > 1;
      followed |= !last;
    }
  }
  for (const Remapped& move : moves_) {
    followed |= move.from.overlaps(place) && keeps_source(move);
  }
  if (overtaken && followed) {
    ambiguous_.push_back(place);
    for (const Remapped& move : moves_) {
      if (move.from.overlaps(place)) {
        ambiguous_.push_back(move.destination());
      }
    }
  }
  if (overtaken) {
    moves_.insert(moves_.begin(), first_move);
    first_move_precedes_forks_ = true;
  } else {
    earlier_move_ = first_move;
  }
}

void LayoutRace::lose_ambiguous(PageMap& map) const {
  for (const Range range : ambiguous_) {
    for (uintptr_t page = range.start; page < range.end; page += kPageSize) {
      map.lose(std::array{page});
    }
  }
}

bool LayoutRace::keeps_source(const Remapped& move) const {
  return std::ranges::count(unmapped_, move.from) == 0;
}

bool LayoutRace::is_arrival_at(uintptr_t page) const {
  return std::ranges::any_of(
      moves_, [&](const Remapped& move) { return move.destination().contains(page); });
}

void LayoutRace::apply_to(PageMap& map) const {
  if (earlier_move_) {
    map.move(earlier_move_->from, earlier_move_->to);
  }
  Arrivals arrivals;
  for (const Remapped& move : moves_) {
    arrivals.emplace_back(move.destination(), map.copy(move.from, move.to));
    map.forget(move.from);
  }
  for (const Range range : unmapped_) {
    map.forget(range);
  }
  for (auto& [range, pages] : arrivals) {
    map.paste(range, std::move(pages));
  }
  lose_ambiguous(map);
  for (const Range range : removed_) {
    map.discard(range);
  }
}

// Removals play no part: their calls have not returned, so the old contents are as right as zeros.
void LayoutRace::apply_for_child(PageMap& map, const Layout& child) const {
  if (earlier_move_) {
    map.move(earlier_move_->from, earlier_move_->to);
  }
  Arrivals arrivals;
  std::vector<uintptr_t> doubtful;
  for (const Remapped& move : moves_) {
    if (const Answer answer = happened(move, child, 0); answer == Answer::kYes) {
      arrivals.emplace_back(move.destination(), map.copy(move.from, move.to));
      map.forget(move.from);
    } else if (answer == Answer::kUnknown) {
      for (const uintptr_t page : map.pages_out(move.from)) {
        doubtful.insert(doubtful.end(), {page, page - move.from.start + move.to});
      }
    }
  }
  for (const Range range : unmapped_) {
    for (const uintptr_t page : map.pages_out(range)) {
      if (const Answer answer = has_left(page, child, 0); answer == Answer::kYes) {
        map.forget(Range::of_pages(page, 1));
      } else if (answer == Answer::kUnknown) {
        doubtful.push_back(page);
      }
    }
  }
  for (auto& [range, pages] : arrivals) {
    map.paste(range, std::move(pages));
  }
  if (!doubtful.empty() || !ambiguous_.empty()) {
    spdlog::warn("cannot tell in which order threads moved memory, so some cold pages are lost");
  }
  map.lose(doubtful);
  lose_ambiguous(map);
}

// Whether the move came before the child's memory was copied.
LayoutRace::Answer LayoutRace::happened(const Remapped& move, const Layout& child,
                                        size_t depth) const {
  if (first_move_precedes_forks_ && &move == &moves_.front()) {
    return Answer::kYes;
  }
  if (!child || depth > moves_.size()) {
    return Answer::kUnknown;
  }
  if (!child(move.to)) {
    return Answer::kNo;
  }
  // What the child has there may be what the move replaced.
  if (std::ranges::none_of(unmapped_, [&](Range range) { return range.contains(move.to); })) {
    return Answer::kYes;
  }
  return keeps_source(move) ? Answer::kUnknown : has_left(move.from.start, child, depth + 1);
}

// Whether the child lacks the mapping that used to hold a page which has been unmapped.
LayoutRace::Answer LayoutRace::has_left(uintptr_t page, const Layout& child, size_t depth) const {
  if (child && !child(page)) {
    return Answer::kYes;
  }
  // A neighbour can grow into the place without an event, before a fork as well as after.
  const bool silently_replaced = !is_arrival_at(page) && final_layout_(page);
  Answer answer = !child || silently_replaced ? Answer::kUnknown : Answer::kNo;
  for (const Remapped& move : moves_) {
    if (move.destination().contains(page) && answer != Answer::kYes) {
      const Answer arrived = happened(move, child, depth);
      answer = arrived == Answer::kNo ? answer : arrived;
    }
  }
  return answer;
}

}  // namespace spillway::pager
