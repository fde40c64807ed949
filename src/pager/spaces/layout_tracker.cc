#include "pager/spaces/layout_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;

constexpr Duration kLingerStep = 200us;
constexpr Duration kTimeToServe = 400us;

}  // namespace

void LayoutTracker::apply(Message event, bool expected) {
  if (auto* fork = std::get_if<Forked>(&event)) {
    if (order_matters(kUserAddresses)) {
      settle_race(std::move(event));
    } else {
      add_child(forks_.receive_child(std::move(fork->child)), map_.copy(kUserAddresses, 0));
    }
    return;
  }
  const Change change = change_in(event);
  if (const auto* move = std::get_if<Remapped>(&change)) {
    if (order_matters(move->from) || order_matters(with_growth(move->destination())) ||
        (!expected && length_matters(*move))) {
      settle_race(std::move(event));
      return;
    }
    map_.move(move->from, move->to);
  } else if (const auto* removal = std::get_if<Removed>(&change)) {
    evictions_.finish(removal->range);
    discards_.note(removal->range.start, map_.discard(removal->range) * kPageSize);
  } else {
    const Range range = std::get<Unmapped>(change).range;
    if (!expected && has_pages_out(range) && process_.any_thread()) {
      // Its thread is running again, but may not have mapped anything there yet.
      const auto memory = process_.view();
      settle_race(std::move(event), memory ? vacancies_in(map_, range, SIZE_MAX, *memory,
                                                          process_.handles().fork_barrier)
                                           : std::vector<Range>());
      return;
    }
    map_.forget(range);
  }
  trace(change);
}

bool LayoutTracker::order_matters(Range range) {
  evictions_.finish();
  const auto thread = map_.has_slots(range) ? process_.any_thread() : std::nullopt;
  const auto stat = thread ? thread_stat(*thread) : std::nullopt;
  const auto known = process_.injected();
  return stat && stat->threads > (known && known->helper->id() == thread ? 2 : 1);
}

bool LayoutTracker::has_pages_out(Range range) {
  evictions_.finish(range);
  return map_.has_pages_out(range);
}

// An event may overstate a move's length, and only those that follow will tell: see
// RaceEvidence::shorten_moves().
bool LayoutTracker::length_matters(const Remapped& move) {
  bool matters = map_.has_pages_out(move.from);
  map_.for_each(move.destination(), [&](uintptr_t base, const Region& region) {
    matters |=
        !((region.out() | region.discard_pending()) & PageSet::within(base, move.destination()))
             .empty();
  });
  return matters && process_.any_thread();
}

// An event gives a mapping's length before the move, and it may have grown on the way.
Range LayoutTracker::with_growth(Range destination) {
  const auto memory =
      map_.has_slots({destination.end, kUserAddresses.end}) ? process_.view() : nullptr;
  const auto mapping = memory ? memory->mapping_from(destination.start) : std::nullopt;
  return {destination.start, std::max(destination.end, mapping ? mapping->range.end : 0)};
}

// With all threads stopped, no event that follows can be about anything that the calls now under
// way have put in place.
void LayoutTracker::settle_race(std::optional<Message> first, std::vector<Range> vacancies) {
  const Tracer::PtraceStop stop = process_.stop_threads();
  evictions_.finish();
  const auto memory = process_.view();
  const auto first_change =
      first && is_change(*first) ? std::optional(change_in(*first)) : std::nullopt;
  RaceEvidence race(stop, memory.get(), first_change, std::move(vacancies));
  std::vector<Child> children;
  if (first && !first_change) {
    gather(*std::move(first), race, children);
  }
  do {
    read_until_settled(process_, [&](const FaultTaker& take_fault) {
      if (auto message = process_.read_message();
          message && std::holds_alternative<Fault>(*message)) {
        take_fault(std::get<Fault>(*message));
      } else if (message) {
        gather(*std::move(message), race, children);
      }
    });
    race.look(map_, process_.uffd());
  } while (process_.layout_is_changing());
  const bool forked = !children.empty();
  apply_race(race, std::move(children));
  if (forked) {
    forks_.wait_until_barrier_clears();
  }
  // A thread that starts another race the moment it is let go would leave no time to serve faults.
  stop.linger(races_in_a_row_++ * kLingerStep + (fault_queue_.empty() ? 0us : kTimeToServe));
  last_race_ = monotonic_now();
}

void LayoutTracker::gather(Message event, RaceEvidence& race, std::vector<Child>& children) {
  auto* fork = std::get_if<Forked>(&event);
  if (fork == nullptr) {
    race.add(change_in(event));
    return;
  }
  if (!children.empty()) {
    forks_.release_child(children.back());  // The barrier cannot tell two forks apart.
  }
  children.push_back(forks_.receive_child(std::move(fork->child)));
}

void LayoutTracker::apply_race(RaceEvidence& race, std::vector<Child> children) {
  for (const Range gone : race.first_unmapped(map_)) {
    map_.forget(gone);
    trace(Unmapped{gone});
  }
  const std::vector<Change> changes = race.confirmed(map_);
  const auto unknown = race.pages_out_of_order(map_, false);
  const auto unknown_to_children = children.empty() ? unknown : race.pages_out_of_order(map_, true);
  const LayoutRace outcome(race.first_move(), changes, layout_of(process_.uffd()));
  for (Child& child : children) {
    PageMap map = map_.copy(kUserAddresses, 0);
    // One that has been released may have changed its layout since.
    outcome.apply_for_child(map,
                            child.fork_barrier ? LayoutRace::Layout() : layout_of(child.faults));
    map.lose(unknown_to_children);
    add_child(std::move(child), std::move(map));
  }
  outcome.apply_to(map_);
  if (!unknown.empty()) {
    spdlog::warn(
        "cannot tell in which order process {} changed its mappings, so {} cold pages are lost",
        process_.pid(), unknown.size());
  }
  map_.lose(unknown);
  if (const auto first_move = race.first_move()) {
    trace(*first_move);
  }
  for (const Change& change : changes) {
    trace(change);
  }
}

void LayoutTracker::apply_in_doubt(Message event) {
  evictions_.finish();
  Doubt doubt{.pages = pages_at_stake(change_in(event))};
  if (doubt.pages.empty() || !process_.any_thread()) {
    apply(std::move(event), false);
    return;
  }
  if (const auto* move = std::get_if<Remapped>(&event)) {
    doubt.source = move->from.start;
  }
  spdlog::debug("{} pages of process {} are in doubt", doubt.pages.size(), process_.pid());
  const Tracer::PtraceStop stop = process_.stop_threads();
  doubt_ = std::move(doubt);
  apply(std::move(event), false);
  settle_race(std::nullopt);
  doubt_ = {};
}

// Where the evicted pages are that the change concerns, before it and after.
std::vector<uintptr_t> LayoutTracker::pages_at_stake(const Change& change) {
  const auto* move = std::get_if<Remapped>(&change);
  if (move == nullptr) {
    return map_.pages_out(range_of(change));
  }
  std::vector<uintptr_t> pages = map_.pages_out(with_growth(move->destination()));
  for (const uintptr_t page : map_.pages_out(move->from)) {
    pages.insert(pages.end(), {page, page - move->from.start + move->to});
  }
  return pages;
}

void LayoutTracker::forget_unregistered(Range range) {
  evictions_.finish(range);
  forget_unregistered_in(map_, range, process_.uffd());
}

void LayoutTracker::trace(const Change& change) {
  if (const auto* move = std::get_if<Remapped>(&change)) {
    trace_.note(Trace::Kind::kMovedFrom, process_.short_name(), move->from);
    trace_.note(Trace::Kind::kMovedTo, process_.short_name(), move->destination());
  } else {
    trace_.note(Trace::Kind::kFreed, process_.short_name(), range_of(change));
  }
}

void LayoutTracker::add_child(Child child, PageMap map) {
  if (!doubt_.source || child.fork_barrier || layout_of(child.faults)(*doubt_.source)) {
    map.lose(doubt_.pages);
  }
  forks_.add_child(std::move(child), std::move(map));
}

}  // namespace spillway::pager
