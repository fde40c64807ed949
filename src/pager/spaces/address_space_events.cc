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

constexpr Duration kCallerPatience = 200us;
constexpr Duration kCallerPatienceAmidFaults = 10ms;
constexpr Duration kQuickestChange = 3us;
constexpr int kMostQuestions = 3;
constexpr Duration kRunOfRaces = 3ms;
constexpr Duration kBreather = 300us;
// Enough for a process of one thread, whose events can surprise us only if they come from outside.
constexpr size_t kMappingsAtAGlance = 16;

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
  size_t events = 1;             // How many may be read. Any, if there is nothing for it to harm.
  std::vector<Range> moved;      // Whole, and by the only thread.
  std::vector<Range> discarded;  // By calls that have begun.
  std::vector<Range> vacated;    // No cold page there is registered any more.
  std::vector<Range> unmapped;   // Whichever call did it. Only where there are cold pages.
};

void AddressSpace::forget_unregistered(Range range) {
  finish_departure(range);
  forget_unregistered_in(map_, range, faults());
}

// For when a message has just been seen. It may not read them all.
void AddressSpace::read_queued(const FaultTaker& take_fault) {
  // At rest it is a fault, unless that is withdrawn and a change is made before we read. There is
  // time for both only if we lose the processor, and then we ask again.
  for (int tries = 1; true; ++tries) {
    const Instant asked_at = monotonic_now();
    if (layout_is_changing()) {
      break;
    }
    if (monotonic_now() - asked_at < kQuickestChange || tries == kMostQuestions) {
      read_one({}, take_fault);
      return;
    }
  }
  // Until a thread is found waiting for us, what a read brings could be an event that has only just
  // begun. No fault could be served before the layout is at rest anyway.
  lock_.upgrade();
  std::optional<Tracer::Hold> hold;
  const Instant start = monotonic_now();
  while (!read_if_foreseen(hold.has_value(), take_fault) && layout_is_changing() &&
         faults().has_message()) {
    // An event from process_madvise(), an io_uring or another process has no such thread. The hold
    // is so that nobody forks before we have listened again, which would put it in doubt.
    if (monotonic_now() - start >
        (faults().has_faults() ? kCallerPatienceAmidFaults : kCallerPatience)) {
      hold.emplace(hold_still());
    } else {
      std::this_thread::yield();
    }
  }
}

bool AddressSpace::read_if_foreseen(bool or_else_anyway, const FaultTaker& take_fault) {
  // The doorbell is asked last, so that what is foreseen precedes every fork that is yet to ring.
  const bool was_forking = fork_is_under_way();
  const Foresight foresight = was_forking ? Foresight() : foresee();
  if ((was_forking || fork_is_under_way()) && order_matters(kUserAddresses)) {
    settle_race(std::nullopt);
  } else if (foresight.is_race) {
    // In a run of races, the other threads would else have no time to run, nor to be served, since
    // a hold withdraws their faults.
    if (monotonic_now() - last_race_ < kRunOfRaces) {
      std::this_thread::sleep_for(kBreather);
    }
    // A fault can be withdrawn, and an event come in its place.
    while (foresight.unmapped.empty() && faults().has_faults() &&
           read_one({}, take_fault) == Reading::kFault) {
    }
    settle_race(std::nullopt);
  } else if (foresight.events > 0 || or_else_anyway) {
    // All at once, since reading one hides the threads of the others for a while.
    for (size_t left = std::max<size_t>(foresight.events, 1); left > 0;) {
      const Reading reading = read_one(foresight, take_fault);
      left = reading == Reading::kFault ? left : reading == Reading::kForeseen ? left - 1 : 0;
    }
  } else {
    return false;
  }
  return true;
}

AddressSpace::Reading AddressSpace::read_one(const Foresight& foresight,
                                             const FaultTaker& take_fault) {
  auto message = faults().read();
  if (!message) {
    return Reading::kOther;
  }
  if (const auto* fault = std::get_if<Userfaultfd::Fault>(&*message)) {
    take_fault(*fault);
    return Reading::kFault;
  }
  lock_.upgrade();
  const bool foreseen = foresight.explains(*message);
  const bool moves = std::holds_alternative<Remapped>(*message);
  if (foreseen || !is_change(*message) || !fork_is_under_way()) {
    apply(*std::move(message), foreseen);
  } else {
    apply_in_doubt(*std::move(message));
  }
  return foreseen && !moves ? Reading::kForeseen : Reading::kOther;
}

AddressSpace::Foresight AddressSpace::foresee() {
  Foresight foresight;
  const bool at_stake = !departures_.empty() || map_.has_slots(kUserAddresses);
  const auto thread = at_stake ? any_thread() : std::nullopt;
  const auto memory = thread ? view() : nullptr;
  if (!memory) {
    return foresight;
  }
  const auto [calls, threads, complete] = ask_threads(*thread, *memory);
  foresight.events = std::ranges::count_if(calls, &LayoutCall::awaits_reading);
  for (const LayoutCall& call : calls) {
    foresight.is_race |= !call.may_move.empty() && order_matters(call.may_move);
    if (!call.moves_only_part && has_cold_pages(call.may_move)) {
      foresight.moved.push_back(call.may_move);
    }
    foresight.discarded.push_back(call.discards);
    // The doorbell answers for any userfaultfd, and need not wait for the event to be read.
    foresight.is_race |=
        has_cold_pages(call.unmaps) && !survivors_in(call.unmaps, *memory, ties_.doorbell).empty();
    foresight.vacated.push_back(call.unmaps);
  }
  if (foresight.events > 0 || foresight.is_race) {
    // An event may be queued whose thread we have missed. But if it has taken cold pages away, that
    // shows until we read it.
    finish_unmapped_departures();
    const size_t steps = threads > 1 ? SIZE_MAX : kMappingsAtAGlance;
    foresight.unmapped = cold_part_of(
        vacancies_in(map_, kUserAddresses, steps, *memory, ties_.doorbell), foresight.moved);
    foresight.is_race =
        foresight.is_race || !cold_part_of(foresight.unmapped, foresight.vacated).empty() ||
        (threads > 1 && !foresight.unmapped.empty() && may_be_moving(*thread, *memory));
  }
  return foresight;
}

// The others are left alone, since a vetted page can go back only while its departure lasts.
void AddressSpace::finish_unmapped_departures() {
  std::vector<Range> unmapped;
  for (const Departing& departure : departures_) {
    std::ranges::copy_if(departure.runs, std::back_inserter(unmapped),
                         [&](Range run) { return !is_surely_registered(run); });
  }
  for (const Range run : unmapped) {
    finish_departure(run);
  }
}

std::vector<Range> AddressSpace::cold_part_of(std::vector<Range> ranges,
                                              std::span<const Range> except) {
  for (const Range range : except) {
    ranges = without(std::move(ranges), range);
  }
  std::erase_if(ranges, [&](Range range) { return !map_.has_pages_out(range); });
  return ranges;
}

// If so, an unmapping may have failed, and its pages be gone only because they are being moved.
bool AddressSpace::may_be_moving(pid_t any, const MemoryView& memory) {
  const LayoutCalls::Answers answers = ask_threads(any, memory);
  return !answers.complete ||
         !std::ranges::all_of(answers.calls, &Range::empty, &LayoutCall::may_move);
}

LayoutCalls::Answers AddressSpace::ask_threads(pid_t any, const MemoryView& memory) {
  const auto known = foothold();
  return calls_.under_way(any, known ? known->helper->id() : 0, memory);
}

bool AddressSpace::has_cold_pages(Range range) {
  finish_departure(range);
  return map_.has_pages_out(range);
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
      // Its thread is on its way, but may not have got far yet.
      const auto memory = view();
      settle_race(std::move(event),
                  memory ? vacancies_in(map_, range, SIZE_MAX, *memory, ties_.doorbell)
                         : std::vector<Range>());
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
  bool matters = map_.has_pages_out(move.from);
  map_.for_each(move.destination(), [&](uintptr_t base, const Region& region) {
    matters |=
        !((region.out() | region.discard_pending()) & PageSet::within(base, move.destination()))
             .empty();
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
