#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "pager/process/memory/userfaultfd.h"
#include "pager/spaces/range_set.h"

namespace spillway::pager {

using Message = Userfaultfd::Message;
using Forked = Userfaultfd::Forked;
using Remapped = Userfaultfd::Remapped;
using Removed = Userfaultfd::Removed;
using Unmapped = Userfaultfd::Unmapped;

// The moves, unmappings and discards that a userfaultfd has reported since the layout was last at
// rest. They say where to look, and little more: a thread queues its event after it has dropped the
// kernel's lock, so they come in any order, and a call that has been reported can still fail.
class Changes {
 public:
  // What was known as an event was read.
  struct Reading {
    bool held = false;            // Its thread could not go on to another call.
    bool precedes_forks = false;  // No fork had begun.
    size_t number = 0;            // add() sets it.
  };
  struct Move : Remapped {
    // Whether its call may have returned before that event was queued.
    bool may_precede(const Reading& other) const {
      return !last.held && first.number < other.number;
    }

    Reading first;
    Reading last;  // The source's unmapping, if that has been reported; or else the same.
  };
  // Pages may have ceased to be there.
  struct Erasure {
    enum Kind : uint8_t { kDiscard, kUnmapping, kEndOfMove };

    Range range;
    Kind kind;
    Reading reading;
  };

  // Neither a fault nor a fork.
  void add(const Message& event, Reading reading);

  // If this unmapping would end a move that shrinks, but the tail's has not been reported: that
  // tail.
  std::optional<Range> unreported_tail(Range unmapped) const;

  const std::vector<Move>& moves() const { return moves_; }
  const std::vector<Erasure>& erasures() const { return erasures_; }

  bool are_all_discards() const;
  RangeSet discarded() const;
  // All that any of them names.
  RangeSet touched() const;
  // Wherever these pages could be after any of the moves, in any order.
  RangeSet reach_of(RangeSet pages) const;
  // The part of its range onto which no move was reported later.
  RangeSet final_part_of(const Erasure& erasure) const;
  // The part of its range that no earlier call can have moved away.
  RangeSet original_part_of(const Erasure& erasure) const;

 private:
  bool has_unmapping_after(const Move& move, Range range) const;
  bool ends_a_move(Range unmapped, const Reading& reading);

  std::vector<Move> moves_;
  std::vector<Erasure> erasures_;
};

// Where the pages are after the move.
RangeSet after(const Remapped& move, const RangeSet& pages);

}  // namespace spillway::pager
