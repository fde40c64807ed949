#include "pager/spaces/move_order.h"

#include <algorithm>
#include <functional>

namespace spillway::pager {
namespace {

using Move = Changes::Move;
using Moves = std::vector<Move>;

// A thread that cannot be held may make any number of moves before the layout is seen at rest.
constexpr ptrdiff_t kMostPlacesOutOfOrder = 256;
constexpr ptrdiff_t kMostMovesTried = 200'000;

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
    if (unexplained.empty() || erasure.reading.number > leaving.first.number) {
      break;
    }
    if (erasure.kind != Changes::Erasure::kDiscard) {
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
  Moves order = changes.moves();
  for (auto first = order.begin(); first != order.end(); ++first) {
    const auto last = first + std::min(order.end() - first, kMostPlacesOutOfOrder);
    const auto next = std::find_if(first, last, [&](const Move& move) {
      return std::none_of(first, last, [&](const Move& other) {
        return &other != &move && goes_before(other, move, changes, marked);
      });
    });
    if (next != last) {
      std::rotate(first, next, next + 1);
    }
  }
  return order;
}

// Visits the orders in which one move has changed sides with another that it meets, the least
// changed first, for as long as the visitor returns true.
void visit_neighbours(const Moves& order, const std::function<bool(const Moves&)>& visit) {
  for (ptrdiff_t apart = 1; apart < std::min(std::ssize(order), kMostPlacesOutOfOrder); ++apart) {
    for (ptrdiff_t early = 0, late = apart; late < std::ssize(order); ++early, ++late) {
      for (const ptrdiff_t new_first : {early + 1, late}) {
        if (meet(order[early], order[late])) {
          Moves other = order;
          std::rotate(other.begin() + early, other.begin() + new_first, other.begin() + late + 1);
          if (!visit(other)) {
            return;
          }
        }
      }
    }
  }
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
  ptrdiff_t tried = 0;
  for (bool better = true; std::exchange(better, false) && least > 0;) {
    visit_neighbours(Moves(best), [&](const Moves& order) {
      if (const auto now = misfit(order); now < least) {
        std::tie(best, least, better) = std::tuple(order, now, true);
      }
      return least > 0 && (tried += std::ssize(order)) < kMostMovesTried;
    });
  }
  return best;
}

}  // namespace spillway::pager
