#include "pager/spaces/race_evidence.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "pager/spaces/changes.h"

namespace spillway::pager {

std::vector<Range> survivors_in(Range range, const MemoryView& view, const Userfaultfd& any) {
  std::vector<Range> survivors;
  for (auto next = view.mapping_from(range.start); next && next->range.overlaps(range);
       next = view.mapping_from(next->range.end)) {
    const Range part = next->range & range;
    if (any.state_of(Range::of_pages(part.start, 1)) != Userfaultfd::State::kUnregistered) {
      survivors.push_back(part);
    }
  }
  return survivors;
}

RaceEvidence::RaceEvidence(const Tracer::PtraceStop& stop, const MemoryView* view,
                           std::optional<Change> first, std::vector<Range> vacancies)
    : stop_(stop), view_(view), first_(first), vacancies_(std::move(vacancies)) {
  if (first) {
    add(*first);
    changes_.clear();
  }
}

void RaceEvidence::add(const Change& change) {
  changes_.push_back(change);
  if (const auto* move = std::get_if<Remapped>(&change)) {
    moves_.push_back(*move);
    vacancies_ = without(std::move(vacancies_), move->from);
    stop_.include_newcomers();
  } else if (const auto* unmapping = std::get_if<Unmapped>(&change)) {
    shorten_moves(unmapping->range);
  }
}

// Linux 6.12 reports a move that shrinks with its old length. It then reports the unmapping of the
// tail, and last that of the part which has moved.
void RaceEvidence::shorten_moves(Range unmapped) {
  const auto shorten = [&](Remapped* move) {
    const auto is_tail = [&](const Change& change) {
      const auto* other = std::get_if<Unmapped>(&change);
      return other != nullptr && other->range == Range{unmapped.end, move->from.end};
    };
    if (move != nullptr && move->from.start == unmapped.start &&
        std::ranges::any_of(changes_, is_tail)) {
      move->from = unmapped;
    }
  };
  shorten(first_ ? std::get_if<Remapped>(&*first_) : nullptr);
  for (Change& change : changes_) {
    shorten(std::get_if<Remapped>(&change));
  }
  for (Remapped& move : moves_) {
    shorten(&move);
  }
}

std::optional<RaceEvidence::Remapped> RaceEvidence::first_move() const {
  const auto* move = first_ ? std::get_if<Remapped>(&*first_) : nullptr;
  return move != nullptr ? std::optional(*move) : std::nullopt;
}

bool RaceEvidence::ends_a_move(Range unmapped) const {
  return std::ranges::count(moves_, unmapped, &Remapped::from) > 0;
}

void RaceEvidence::look(PageMap& map, const Userfaultfd& faults) {
  unmap_results_.clear();
  const auto look_at = [&](const Change& change) {
    const auto* unmapped = std::get_if<Unmapped>(&change);
    if (unmapped != nullptr && view_ != nullptr && map.has_slots(unmapped->range)) {
      unmap_results_.push_back(result_of(unmapped->range, faults));
    }
  };
  if (first_) {
    look_at(*first_);
  }
  std::ranges::for_each(changes_, look_at);
}

RaceEvidence::UnmapResult RaceEvidence::result_of(Range reported, const Userfaultfd& faults) const {
  UnmapResult after{reported, survivors_in(reported, *view_, faults)};
  // Only we can put a page into a registered mapping, so one that is there has been all along.
  for (const Range survivor : after.stayed) {
    view_->scan(survivor, [&](Range, Residence) { after.put_back = true; });
  }
  for (const Remapped& move : moves_) {
    if (move.from.overlaps(reported)) {
      after.stayed.push_back(move.from & reported);
      after.put_back = false;
    }
  }
  for (const Remapped& move : moves_) {
    after.stayed = without(std::move(after.stayed), move.destination());
    after.put_back &= !move.destination().overlaps(reported);
  }
  return after;
}

std::vector<Range> RaceEvidence::really_unmapped(Range reported, PageMap& map) {
  std::vector<Range> gone = {reported};
  const auto after = std::ranges::find(unmap_results_, reported, &UnmapResult::reported);
  if (after == unmap_results_.end() || after->stayed.empty()) {
    return gone;
  }
  if (has_call(reported, StoppedCall::kSucceeded) && !has_call(reported, StoppedCall::kFailed)) {
    return gone;
  }
  // What is registered now where nothing was has grown there, as after realloc().
  std::vector<Range> stayed = after->stayed;
  for (const Range vacancy : vacancies_) {
    stayed = without(std::move(stayed), vacancy);
  }
  for (const Range range : stayed) {
    gone = without(std::move(gone), range);
    if (!after->put_back) {
      spdlog::warn("cannot tell whether {:#x}-{:#x} was unmapped, so its cold pages are lost",
                   range.start, range.end);
      map.lose(map.pages_out(range));
    }
  }
  return gone;
}

std::vector<Range> RaceEvidence::first_unmapped(PageMap& map) {
  return first_ && !first_move() ? really_unmapped(range_of(*first_), map) : std::vector<Range>();
}

std::vector<RaceEvidence::Change> RaceEvidence::confirmed(PageMap& map) {
  std::vector<Change> narrowed;
  for (const Change& change : changes_) {
    const auto* unmapped = std::get_if<Unmapped>(&change);
    if (unmapped == nullptr || ends_a_move(unmapped->range)) {
      narrowed.push_back(change);
      continue;
    }
    for (const Range gone : really_unmapped(unmapped->range, map)) {
      narrowed.emplace_back(Unmapped{gone});
    }
  }
  return narrowed;
}

// Whether a move has to do with any change but its own unmapping.
bool RaceEvidence::is_entangled() const {
  const auto meets_a_move = [&](const Change& change) {
    if (std::holds_alternative<Remapped>(change) ||
        (std::holds_alternative<Unmapped>(change) && ends_a_move(range_of(change)))) {
      return false;
    }
    return moves_[0].from.overlaps(range_of(change)) ||
           moves_[0].destination().overlaps(range_of(change));
  };
  return moves_.size() > 1 || (moves_.size() == 1 && std::ranges::any_of(changes_, meets_a_move));
}

std::vector<uintptr_t> RaceEvidence::pages_out_of_order(PageMap& map, bool forked) {
  if (!forked && !is_entangled()) {
    return {};
  }
  std::vector<Range> moved;
  for (const Remapped& move : moves_) {
    moved.insert(moved.end(), {move.from, move.destination()});
  }
  if (std::ranges::none_of(moved, [&](Range range) { return map.has_slots(range); })) {
    moved.clear();
  }
  std::vector<uintptr_t> pages;
  for (const Change& change : changes_) {
    if (const auto* removal = std::get_if<Removed>(&change); removal != nullptr && forked) {
      std::ranges::copy(map.pages_out(removal->range), std::back_inserter(pages));
    }
  }
  if ((moved.empty() && pages.empty()) ||
      std::ranges::all_of(changes_, [&](const Change& change) { return was_stopped(change); })) {
    return {};
  }
  spdlog::debug("cannot tell in which order {} changes came", changes_.size());
  for (const Range range : moved) {
    for (uintptr_t page = range.start; page < range.end; page += kPageSize) {
      pages.push_back(page);
    }
  }
  return pages;
}

bool RaceEvidence::has_call(Range unmapping, StoppedCall::Outcome outcome) {
  return std::ranges::any_of(calls(), [&](const Call& call) {
    return call.outcome == outcome && call.effect.unmaps.covers(unmapping);
  });
}

bool RaceEvidence::was_stopped(const Change& change) {
  const auto* move = std::get_if<Remapped>(&change);
  const Range range = move != nullptr ? move->from : range_of(change);
  return std::ranges::any_of(calls(), [&](const Call& call) {
    const LayoutCall& does = call.effect;
    return does.discards.covers(range) || does.unmaps.covers(range) || does.may_move.covers(range);
  });
}

const std::vector<RaceEvidence::Call>& RaceEvidence::calls() {
  if (!calls_) {
    calls_.emplace();
    for (const auto& [call, outcome] :
         view_ != nullptr ? stop_.calls() : std::vector<StoppedCall>()) {
      if (const auto effect = LayoutCall::of(call, *view_)) {
        calls_->push_back({*effect, outcome});
      }
    }
  }
  return *calls_;
}

}  // namespace spillway::pager
