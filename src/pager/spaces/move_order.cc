#include "pager/spaces/move_order.h"

#include <algorithm>

namespace spillway::pager {
namespace {

using Move = Changes::Move;
using Moves = std::vector<Move>;

bool meet(const Move& one, const Move& other) {
  return one.from.overlaps(other.from) || one.from.overlaps(other.destination()) ||
         one.destination().overlaps(other.from) || one.destination().overlaps(other.destination());
}

// A move lands only where nothing is mapped. So if the place had evicted pages, and nothing else is
// known to have unmapped them, it was `leaving` that made the room.
bool made_room(const Move& leaving, const Move& arriving, const Changes& changes,
               const RangeSet& marked) {
  RangeSet unexplained = marked & (leaving.from & arriving.destination());
  for (const Changes::Erasure& erasure : changes.erasures()) {
    if (erasure.kind != Changes::Erasure::kDiscard &&
        erasure.reading.number < leaving.first.number) {
      unexplained -= erasure.range;
    }
  }
  return !unexplained.empty();
}

// With MREMAP_DONTUNMAP, an unmapping of the source is the work of a later call. That shows if the
// move has replaced a mapping, and another then starts from there.
bool may_have_returned(const Move& move, const Move& other, const Changes& changes) {
  const auto made_way = [&](const Changes::Erasure& erasure) {
    return erasure.kind == Changes::Erasure::kUnmapping && erasure.range == move.destination() &&
           erasure.reading.number < move.first.number;
  };
  return move.may_precede(other.first) ||
         (!move.first.held && move.first.number < other.first.number &&
          move.destination().contains(other.from.start) &&
          std::ranges::any_of(changes.erasures(), made_way));
}

// A program cannot act on what a call has put in place until that has returned. So among calls that
// were under way together, whatever leaves a place does so before anything arrives there, or grows
// into it from below.
bool goes_before(const Move& one, const Move& other, const Changes& changes,
                 const RangeSet& marked) {
  if (!meet(one, other)) {
    return false;
  }
  if (may_have_returned(one, other, changes)) {
    return !made_room(other, one, changes, marked);
  }
  if (may_have_returned(other, one, changes)) {
    return made_room(one, other, changes, marked);
  }
  return one.from.overlaps(other.destination()) ||
         (one.from.overlaps(other.from) && one.from.start > other.from.start);
}

Moves expected_order(const Changes& changes, const RangeSet& marked) {
  Moves order;
  for (Moves left = changes.moves(); !left.empty();) {
    auto next = std::ranges::find_if(left, [&](const Move& move) {
      return std::ranges::none_of(left, [&](const Move& other) {
        return &other != &move && goes_before(other, move, changes, marked);
      });
    });
    next = next == left.end() ? left.begin() : next;
    order.push_back(*next);
    left.erase(next);
  }
  return order;
}

// The orders in which one move has changed sides with another that it meets.
std::vector<Moves> neighbours_of(const Moves& order) {
  std::vector<Moves> neighbours;
  for (ptrdiff_t late = 1; late < std::ssize(order); ++late) {
    for (ptrdiff_t early = 0; early < late; ++early) {
      if (meet(order[early], order[late])) {
        for (const ptrdiff_t new_first : {early + 1, late}) {
          const auto start = neighbours.emplace_back(order).begin();
          std::rotate(start + early, start + new_first, start + late + 1);
        }
      }
    }
  }
  return neighbours;
}

}  // namespace

Moves order_of_moves(const Changes& changes, const RangeSet& marked, const RangeSet& markers) {
  if (changes.moves().size() < 2) {
    return changes.moves();
  }
  // How many markers get no page.
  const auto misfit = [&](const Moves& order) {
    RangeSet pages = marked;
    for (const Move& move : order) {
      pages = after(move, pages);
    }
    return (markers - pages).pages();
  };
  Moves best = expected_order(changes, marked);
  auto least = misfit(best);
  for (bool better = true; std::exchange(better, false) && least > 0;) {
    for (Moves& order : neighbours_of(best)) {
      if (const auto now = misfit(order); now < least) {
        std::tie(best, least, better) = std::tuple(std::move(order), now, true);
      }
    }
  }
  return best;
}

}  // namespace spillway::pager
