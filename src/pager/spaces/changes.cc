#include "pager/spaces/changes.h"

#include <algorithm>

namespace spillway::pager {

void Changes::add(const Message& event, Reading reading) {
  reading.number = moves_.size() + erasures_.size();
  if (const auto* move = std::get_if<Remapped>(&event)) {
    moves_.push_back({*move, reading, reading});
  } else if (const auto* removal = std::get_if<Removed>(&event)) {
    erasures_.push_back({removal->range, Erasure::kDiscard, reading});
  } else {
    const Range range = std::get<Unmapped>(event).range;
    const auto kind = ends_a_move(range, reading) ? Erasure::kEndOfMove : Erasure::kUnmapping;
    erasures_.push_back({range, kind, reading});
  }
}

// Linux 6.12 reports a move that shrinks with its old length. It then reports the unmapping of the
// tail, and last that of the part which has moved.
bool Changes::ends_a_move(Range unmapped, const Reading& reading) {
  for (auto next = moves_.rbegin(); next != moves_.rend(); ++next) {
    Move& move = *next;
    if (move.last.number == move.first.number && move.from.start == unmapped.start &&
        (move.from.end == unmapped.end ||
         has_unmapping_after(move, {unmapped.end, move.from.end}))) {
      move.from = unmapped;
      move.last = reading;
      return true;
    }
  }
  return false;
}

std::optional<Range> Changes::unreported_tail(Range unmapped) const {
  for (auto move = moves_.rbegin(); move != moves_.rend(); ++move) {
    if (move->last.number == move->first.number && move->from.start == unmapped.start) {
      const Range tail{unmapped.end, move->from.end};
      return tail.start < tail.end && !has_unmapping_after(*move, tail) ? std::optional(tail)
                                                                        : std::nullopt;
    }
  }
  return std::nullopt;
}

bool Changes::has_unmapping_after(const Move& move, Range range) const {
  return std::ranges::any_of(erasures_, [&](const Erasure& other) {
    return other.kind == Erasure::kUnmapping && other.reading.number > move.first.number &&
           other.range == range;
  });
}

bool Changes::are_all_discards() const {
  return moves_.empty() && std::ranges::all_of(erasures_, [](const Erasure& erasure) {
           return erasure.kind == Erasure::kDiscard;
         });
}

RangeSet Changes::discarded() const {
  RangeSet all;
  for (const Erasure& erasure : erasures_) {
    all |= erasure.kind == Erasure::kDiscard ? erasure.range : Range();
  }
  return all;
}

RangeSet Changes::touched() const {
  RangeSet all;
  for (const Move& move : moves_) {
    all |= RangeSet(move.from) | move.destination();
  }
  for (const Erasure& erasure : erasures_) {
    all |= erasure.range;
  }
  return all;
}

RangeSet Changes::reach_of(RangeSet pages) const {
  for (size_t steps = 0, before = 0; steps < moves_.size() && pages.pages() > before; ++steps) {
    before = pages.pages();
    for (const Move& move : moves_) {
      pages |= pages.shifted(move.from, move.to);
    }
  }
  return pages;
}

RangeSet Changes::final_part_of(const Erasure& erasure) const {
  RangeSet part = erasure.range;
  for (const Move& move : moves_) {
    if (move.first.number > erasure.reading.number) {
      part -= move.destination();
    }
  }
  return part;
}

RangeSet Changes::original_part_of(const Erasure& erasure) const {
  RangeSet part = erasure.range;
  for (const Move& move : moves_) {
    // Once a place has been unmapped, only a mapping that has grown into it can move from there.
    if (move.may_precede(erasure.reading) ||
        (erasure.kind != Erasure::kDiscard && move.from.start >= erasure.range.start)) {
      part -= move.from;
    }
  }
  return part;
}

RangeSet after(const Remapped& move, const RangeSet& pages) {
  return (pages - move.from - move.destination()) | pages.shifted(move.from, move.to);
}

}  // namespace spillway::pager
