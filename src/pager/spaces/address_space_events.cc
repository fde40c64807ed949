// How an address space follows fork, mremap, munmap and madvise. A thread queues its event after
// dropping the kernel's lock, so the events of different threads need not come in the order of
// their changes. Here an event is applied at once where that cannot matter, and else starts a race.

#include <algorithm>
#include <thread>

#include "container/procfs.h"
#include "pager/spaces/address_space.h"
#include "pager/spaces/changes.h"
#include "pager/spaces/race.h"

namespace spillway::pager {
namespace {

using Message = Userfaultfd::Message;
using Forked = Userfaultfd::Forked;
using Remapped = Userfaultfd::Remapped;
using Removed = Userfaultfd::Removed;
using Unmapped = Userfaultfd::Unmapped;
using Change = LayoutRace::Change;

constexpr Duration kRunOfRaces = 3ms;
constexpr Duration kBreather = 300us;

bool any_covers(std::span<const Range> ranges, Range range) {
  return std::ranges::any_of(ranges, [&](Range each) { return each.covers(range); });
}

}  // namespace

// What is known of events before they are read. Their threads cannot go on meanwhile, so it stays
// true however long we take.
struct AddressSpace::Foresight {
  bool explains(const Message& event) const {
    const auto* move = std::get_if<Remapped>(&event);
    const auto* removal = std::get_if<Removed>(&event);
    const auto* unmapping = std::get_if<Unmapped>(&event);
    return (move != nullptr && any_covers(moved, move->from)) ||
           (removal != nullptr && any_covers(discarded, removal->range)) ||
           (unmapping != nullptr && any_covers(vacated, unmapping->range));
  }

  bool is_race = false;
  // No call accounts for the event, as when it is from process_madvise() or an io_uring.
  bool is_obscure = false;
  std::vector<Range> moved;      // Whole, and by the only thread.
  std::vector<Range> discarded;  // By calls that have begun.
  std::vector<Range> vacated;    // Nothing there is registered any more.
};

void AddressSpace::forget_unregistered(Range range) {
  finish_departure(range);
  forget_unregistered_in(map_, range, faults());
}

// For when a message has just been seen. It reads no further than one event.
void AddressSpace::read_queued(const FaultTaker& take_fault) {
  if (!layout_is_changing()) {  // So it is a fault, unless that is withdrawn just now.
    read_one({}, take_fault);
    return;
  }
  const bool event_is_next = !faults().has_faults() && faults().has_message();
  // The doorbell is asked last, so that what is foreseen precedes every fork that is yet to ring.
  const bool was_forking = fork_is_under_way();
  const Foresight foresight = was_forking ? Foresight() : foresee(event_is_next);
  if ((was_forking || fork_is_under_way()) && order_matters(kUserAddresses)) {
    settle_race(std::nullopt);
    return;
  }
  if (foresight.is_race) {
    // In a run of races, the other threads would else have no time to run, nor to be served, since
    // a hold withdraws their faults.
    if (monotonic_now() - last_race_ < kRunOfRaces) {
      std::this_thread::sleep_for(kBreather);
    }
    if (read_faults({}, take_fault)) {
      settle_race(std::nullopt);
    }
    return;
  }
  // Else its thread might fork before we have listened again, and put the event in doubt.
  const auto hold = foresight.is_obscure ? std::optional(hold_still()) : std::nullopt;
  if (!event_is_next || read_one(foresight, take_fault)) {
    read_faults(foresight, take_fault);
  }
}

// Stops at the last, since an event behind it may have begun after its thread was asked. Returns
// whether it read nothing else.
bool AddressSpace::read_faults(const Foresight& foresight, const FaultTaker& take_fault) {
  while (faults().has_faults()) {
    if (!read_one(foresight, take_fault)) {
      return false;
    }
  }
  return true;
}

// Returns whether it was a fault.
bool AddressSpace::read_one(const Foresight& foresight, const FaultTaker& take_fault) {
  auto message = faults().read();
  if (!message) {
    return false;
  }
  if (const auto* fault = std::get_if<Userfaultfd::Fault>(&*message)) {
    take_fault(*fault);
    return true;
  }
  if (const bool foreseen = foresight.explains(*message);
      foreseen || !is_change(*message) || !fork_is_under_way()) {
    apply(*std::move(message), foreseen);
  } else {
    apply_in_doubt(*std::move(message));
  }
  return false;
}

AddressSpace::Foresight AddressSpace::foresee(bool event_is_next) {
  Foresight foresight;
  const bool at_stake = !departures_.empty() || map_.has_slots(kUserAddresses);
  const auto thread = at_stake ? any_thread() : std::nullopt;
  const auto memory = thread ? view() : nullptr;
  if (!memory) {
    return foresight;
  }
  const auto known = foothold();
  const auto calls = calls_.under_way(*thread, known ? known->helper->id() : 0, *memory);
  foresight.is_obscure = event_is_next && calls.empty();
  for (const LayoutCall& call : calls) {
    if (has_cold_pages(call.may_move)) {
      foresight.is_race |= order_matters(call.may_move);
      foresight.moved.push_back(call.moves_only_part ? Range() : call.may_move);
    }
    foresight.discarded.push_back(call.discards);
    if (has_cold_pages(call.unmaps)) {
      // The doorbell answers for any userfaultfd, and need not wait for the event to be read.
      foresight.is_race |= !survivors_in(call.unmaps, *memory, ties_.doorbell).empty();
      foresight.vacated.push_back(call.unmaps);
    }
  }
  return foresight;
}

bool AddressSpace::has_cold_pages(Range range) {
  finish_departure(range);
  return map_.has_slots(range);
}

void AddressSpace::apply(Message event, bool foreseen) {
  if (auto* fork = std::get_if<Forked>(&event)) {
    if (order_matters(kUserAddresses)) {
      settle_race(std::move(event));
    } else {
      add_child(receive_child(std::move(fork->child)), map_.copy(kUserAddresses, 0));
    }
    return;
  }
  const Change change = change_in(event);
  if (const auto* move = std::get_if<Remapped>(&change)) {
    if (order_matters(move->from) || order_matters(with_growth(move->destination())) ||
        (!foreseen && length_matters(*move))) {
      settle_race(std::move(event));
      return;
    }
    map_.move(move->from, move->to);
  } else if (const auto* removal = std::get_if<Removed>(&change)) {
    finish_departure(removal->range);
    discards.note(removal->range.start, map_.discard(removal->range) * kPageSize);
  } else {
    const Range range = std::get<Unmapped>(change).range;
    if (!foreseen && has_cold_pages(range) && any_thread()) {
      settle_race(std::move(event));
      return;
    }
    map_.forget(range);
  }
  trace(change);
}

// Whether there are pages to get wrong, and more than one thread to get them wrong with.
bool AddressSpace::order_matters(Range range) {
  finish_departure();
  const auto thread = map_.has_slots(range) ? any_thread() : std::nullopt;
  const auto stat = thread ? thread_stat(*thread) : std::nullopt;
  const auto known = foothold();
  return stat && stat->threads > (known && known->helper->id() == thread ? 2 : 1);
}

// An event may overstate it, and only those that follow will tell: see Race::shorten_moves().
bool AddressSpace::length_matters(const Remapped& move) {
  bool matters = map_.has_slots(move.from);
  map_.for_each(move.destination(), [&](uintptr_t base, const Region& region) {
    matters |= !((region.out | region.doomed) & PageSet::within(base, move.destination())).empty();
  });
  return matters && any_thread();
}

// An event gives a mapping's length before the move, and it may have grown on the way.
Range AddressSpace::with_growth(Range destination) {
  const auto memory = map_.has_slots({destination.end, kUserAddresses.end}) ? view() : nullptr;
  const auto mapping = memory ? memory->mapping_from(destination.start) : std::nullopt;
  return {destination.start, std::max(destination.end, mapping ? mapping->range.end : 0)};
}

void AddressSpace::trace(const Change& change) {
  Trace& trace = family_.trace();
  if (const auto* move = std::get_if<Remapped>(&change)) {
    trace.note(Trace::Kind::kMovedFrom, short_name(), move->from);
    trace.note(Trace::Kind::kMovedTo, short_name(), move->destination());
  } else {
    trace.note(Trace::Kind::kFreed, short_name(), range_of(change));
  }
}

}  // namespace spillway::pager
