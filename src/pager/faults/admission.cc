#include "pager/faults/admission.h"

#include <random>
#include <thread>

namespace spillway::pager {
namespace {

constexpr Duration kUseReserveAfter = 200ms;
constexpr Duration kEndCallAfter = 1s;

bool has_helper(const PagedSpace& space) {
  const auto injected = space.process().injected();
  return injected && injected->helper->alive();
}

// A forked child can begin a system call before it has a helper, and so can a process whose helper
// has stepped aside. The pager cannot attach to it
// until the call has ended, nor evict from it until it has attached. So the call gets most of the
// reserve, and if that is not enough it is cut short, for the Tracer to complete.
Admission find_room_before_attach(const PageInPath& path, const Transfer& transfer) {
  const Instant now = monotonic_now();
  std::atomic<Instant>& since = transfer.space->refused_since;
  since = path.backing.congested() ? now : std::min(since.load(), now);
  const Duration waited = now - since.load();
  const MemoryBudget::Reading reading = path.budget.measure();
  const bool spare = reading.unpromised() > reading.watermarks.reserve / 4;
  if (waited < (spare ? kUseReserveAfter : kEndCallAfter)) {
    return Admission::kRefused;
  }
  path.budget.take_regardless(transfer.pages.size());
  return spare ? Admission::kGranted : Admission::kGrantedToEndTheCall;
}

// A few faults get through, since the debugger may be waiting for a thread to end its call.
bool is_barred(const PageInPath& path, const Transfer& transfer) {
  constexpr Duration kTrickle = 20ms;
  PagedSpace& space = *transfer.space;
  if (!space.barred_from_reserve) {
    return false;
  }
  if (const Instant now = monotonic_now(); transfer.demand && now >= space.barred_until.load()) {
    space.barred_until = now + kTrickle;
    return false;
  }
  const MemoryBudget::Reading reading = path.budget.measure();
  return reading.unpromised() < reading.watermarks.admit;
}

// A debugger can be made to let a helper go only once it has stopped, at the end of its call.
bool keeps_debugger_from_stopping(const PageInPath& path, const Transfer& transfer) {
  return transfer.demand && path.budget.reserve() == MemoryBudget::Reserve::kLent &&
         !transfer.space->barred_from_reserve && transfer.space->process().is_being_stopped();
}

// Page-ins of single pages can take all the room as soon as it is made, for ever. New memory and
// larger transfers need more than they do, so now and then one that a thread waits for gets in on
// their terms. It then dips into the reserve, unless that has been given up.
bool take_like_one_page(MemoryBudget& budget, uint64_t pages, Duration patience) {
  constexpr unsigned kOneIn = 4;
  thread_local std::minstd_rand random(::gettid());
  if (random() % kOneIn != 0 || budget.starved() ||
      !budget.take(1, MemoryBudget::Priority::kFault, patience)) {
    return false;
  }
  budget.take_regardless(pages - 1);
  return true;
}

bool take_room(MemoryBudget& budget, const Transfer& transfer, Duration patience) {
  const uint64_t pages = transfer.pages.size();
  const auto priority = transfer.demand && !transfer.zeros() ? MemoryBudget::Priority::kFault
                                                             : MemoryBudget::Priority::kBulk;
  const bool needs_more_than_others = transfer.zeros() || pages > 1;
  return budget.take(pages, priority, patience) ||
         (transfer.demand && needs_more_than_others && take_like_one_page(budget, pages, patience));
}

}  // namespace

Admission find_room(const PageInPath& path, const Transfer& transfer, Duration patience) {
  // Pages that are known to be lost will take no room, and SIGBUS should not wait for any.
  if (std::ranges::all_of(std::span(transfer.slots).first(transfer.pages.size()),
                          [&](Slot slot) { return path.backing.slots().is_lost(slot); })) {
    path.budget.take_regardless(transfer.pages.size());
    return Admission::kGranted;
  }
  std::atomic<Instant>& refused_since = transfer.space->refused_since;
  const bool refused_before = refused_since.load() != Instant::max();
  const bool using_reserve = refused_before && transfer.demand && !has_helper(*transfer.space) &&
                             monotonic_now() - refused_since.load() > kUseReserveAfter;
  if (is_barred(path, transfer)) {
    std::this_thread::sleep_for(std::min<Duration>(patience, 1ms));
  } else if (take_room(path.budget, transfer, using_reserve ? 0s : patience)) {
    if (refused_before) {
      refused_since = Instant::max();
    }
    return Admission::kGranted;
  }
  // The evictor is waiting for the helper, so the helper must not wait for the evictor.
  const auto injected = transfer.space->process().injected();
  if (transfer.holds_up_eviction || keeps_debugger_from_stopping(path, transfer) ||
      (transfer.demand && injected && transfer.demand->thread == injected->helper->inner_id())) {
    path.budget.take_regardless(transfer.pages.size());
    return Admission::kGranted;
  }
  return transfer.demand && !has_helper(*transfer.space) ? find_room_before_attach(path, transfer)
                                                         : Admission::kRefused;
}

}  // namespace spillway::pager
