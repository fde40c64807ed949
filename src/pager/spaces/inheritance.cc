#include "pager/spaces/inheritance.h"

#include <algorithm>

namespace spillway::pager {
namespace {

constexpr uint64_t kMostPagesTried = 64;

Range one_page(uintptr_t page) {
  return Range::of_pages(page, 1);
}

class Heir {
 public:
  Heir(PageMap& before, const Outcome& outcome, PageTable& parent, PageTable& child,
       const NotInherited& not_inherited)
      : before_(before),
        outcome_(outcome),
        moves_(outcome.moves()),
        parent_(parent),
        child_(child),
        not_inherited_(not_inherited) {}

  PageMap make_map() && {
    find_witnesses();
    for (const Changes::Erasure& erasure : outcome_.erasures_of_unmarked()) {
      if (has_erasure(erasure)) {
        map_.forget(map_.unmarked() & changes_.original_part_of(erasure));
      }
    }
    for (size_t i = 0; i < moves_.size(); ++i) {
      if (has_move(i)) {
        map_.move(moves_[i].from, moves_[i].to);
        left_out_ = after(moves_[i], left_out_);
      } else if (is_left_out(i)) {
        left_out_ |= without_growth(moves_[i].from);
      }
    }
    const RangeSet unmarked = map_.unmarked();
    const RangeSet marked = map_.pages_out(kUserAddresses) - unmarked;
    RangeSet kept = child_.with_markers(marked & touched_);
    // One marker shows that its mapping was not wiped. One that is missing shows nothing of others.
    kept |= in_mappings(marked - touched_, [&](Range span) { return has_page(span.start); });
    kept |= child_.with_markers(in_mappings(marked - touched_ - kept, [](Range) { return true; }));
    // A marker that a discard may have taken is no sign of a wiping.
    const RangeSet witnesses =
        marked - (changes_.reach_of(changes_.discarded()) - kept) - left_out_;
    kept |=
        in_mappings(unmarked - left_out_, [&](Range span) { return !is_wiped(span, witnesses); });
    map_.forget((marked | unmarked) - kept);
    return std::move(map_);
  }

 private:
  bool has_page(uintptr_t page) { return !child_.occupied(one_page(page)).empty(); }

  // For each move, a place in its source that was occupied until then.
  void find_witnesses() {
    RangeSet unfit = changes_.reach_of(before_.unmarked());
    for (const Changes::Erasure& erasure : changes_.erasures()) {
      if (erasure.kind != Changes::Erasure::kEndOfMove) {
        unfit |= changes_.original_part_of(erasure);
      }
    }
    RangeSet marked = before_.pages_out(touched_) - before_.unmarked();
    for (const Changes::Move& move : moves_) {
      RangeSet fit = (marked & move.from) - unfit;
      for (const Range run : fit.empty() ? before_.resident(move.from) - unfit : RangeSet()) {
        const RangeSet tried = run & Range::of_pages(run.start, kMostPagesTried);
        fit = parent_.occupied(tried.shifted(move.from, move.to))
                  .shifted(move.destination(), move.from.start);
        if (!fit.empty()) {
          break;
        }
      }
      witnesses_.push_back(fit.empty() ? std::nullopt : std::optional(fit.first_page()));
      marked = after(move, marked);
    }
  }

  bool has_erasure(const Changes::Erasure& erasure) {
    const auto witness = outcome_.witness_of(erasure);
    bool has = erasure.reading.precedes_forks || (witness && !has_page(*witness));
    for (size_t i = 0; i < moves_.size() && !has; ++i) {  // Of what has grown into its place.
      has = !(changes_.original_part_of(erasure) & moves_[i].from).empty() && has_move(i);
    }
    return has;
  }

  // Whether the move came before the child's memory was copied.
  bool has_move(size_t index) {
    if (moves_[index].first.precedes_forks) {
      return true;
    }
    if (std::ranges::count(being_judged_, index) > 0) {
      return false;  // The pages have gone round, and are back where they were.
    }
    being_judged_.push_back(index);
    const bool has = has_left_its_source(index);
    being_judged_.pop_back();
    return has;
  }

  bool has_left_its_source(size_t index) {
    const Changes::Move& move = moves_[index];
    const uintptr_t place = witnesses_[index].value_or(move.from.start);
    for (size_t earlier = index; earlier-- > 0;) {
      if (moves_[earlier].destination().contains(place) && !has_move(earlier)) {
        return false;
      }
    }
    if (witnesses_[index] ? !has_page(place) : !child_.is_registered(one_page(place))) {
      return !is_left_out(index);
    }
    for (size_t later = index + 1; later < moves_.size(); ++later) {
      if (moves_[later].destination().contains(place) && has_move(later)) {
        return true;
      }
    }
    const auto made_room = [&](const Changes::Erasure& other) {
      return other.range.contains(move.to);
    };
    return !witnesses_[index] && child_.is_registered(one_page(move.to)) &&
           std::ranges::none_of(changes_.erasures(), made_room);
  }

  // What a fork leaves out seems to have left its source, whether or not it has.
  bool is_left_out(size_t index) {
    RangeSet in_parent = one_page(moves_[index].to);
    for (size_t later = index + 1; later < moves_.size(); ++later) {
      in_parent = after(moves_[later], in_parent);
    }
    return !(not_inherited_() & in_parent).empty();
  }

  RangeSet without_growth(Range source) const {
    for (const Changes::Erasure& erasure : changes_.erasures()) {
      if (erasure.kind != Changes::Erasure::kDiscard && erasure.range.start > source.start) {
        source.end = std::min(source.end, erasure.range.start);
      }
    }
    return source;
  }

  // A fork treats all of a mapping alike. This gives the pages that lie in a registered mapping of
  // the child which passes the test. That gets a span from one of the pages to another.
  RangeSet in_mappings(const RangeSet& pages, const std::function<bool(Range)>& test) {
    RangeSet passed;
    const std::function<void(std::span<const Range>)> look_at = [&](std::span<const Range> runs) {
      const Range span{runs.front().start, runs.back().end};
      if (child_.is_registered(span)) {
        for (const Range run : test(span) ? runs : std::span<const Range>()) {
          passed.append(run);
        }
      } else if (runs.size() > 1) {
        look_at(runs.first(runs.size() / 2));
        look_at(runs.subspan(runs.size() / 2));
      } else if (span.pages() > 1) {
        const Range half = Range::of_pages(span.start, span.pages() / 2);
        look_at(std::array{half});
        look_at(std::array{Range{half.end, span.end}});
      }
    };
    if (!pages.empty()) {
      look_at({pages.begin(), pages.end()});
    }
    return passed;
  }

  // For unmarked pages in one mapping of the child. Any other page that it should have will tell.
  bool is_wiped(Range span, const RangeSet& marked) {
    const Range near{minus_or_zero(span.start, kRegionBytes),
                     std::min(span.end + kRegionBytes, kUserAddresses.end)};
    const RangeSet due = marked | parent_.occupied(RangeSet(near) - touched_);
    const RangeSet below = due & Range{0, span.start};
    const RangeSet above = due - below;
    RangeSet witnesses;
    if (!below.empty() && child_.is_registered({below.last_page(), span.end})) {
      witnesses.append(one_page(below.last_page()));
    }
    if (!above.empty() && child_.is_registered({span.start, above.first_page() + kPageSize})) {
      witnesses.append(one_page(above.first_page()));
    }
    if (!witnesses.empty()) {
      return child_.occupied(witnesses).empty();
    }
    RangeSet in_parent = one_page(span.start);
    for (size_t i = 0; i < moves_.size(); ++i) {
      in_parent = has_move(i) ? in_parent : after(moves_[i], in_parent);
    }
    return !(not_inherited_() & in_parent).empty();
  }

  PageMap& before_;
  const Outcome& outcome_;
  const Changes& changes_ = outcome_.changes();
  const std::vector<Changes::Move>& moves_;
  PageTable& parent_;
  PageTable& child_;
  const NotInherited& not_inherited_;
  const RangeSet touched_ = changes_.touched();

  PageMap map_ = before_.copy(kUserAddresses, 0);
  std::vector<std::optional<uintptr_t>> witnesses_;
  std::vector<size_t> being_judged_;
  RangeSet left_out_;
};

}  // namespace

PageMap inherit(PageMap& map, const Outcome& outcome, PageTable& parent, PageTable& child,
                const NotInherited& not_inherited) {
  return Heir(map, outcome, parent, child, not_inherited).make_map();
}

}  // namespace spillway::pager
