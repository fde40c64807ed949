#include "pager/spaces/layout_tracker.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "container/procfs.h"
#include "pager/process/memory/spinning_threads.h"
#include "pager/spaces/inheritance.h"
#include "pager/spaces/marker_audit.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;

// Threads that never let the layout come to rest are held after this.
constexpr size_t kMostEvents = 512;
constexpr size_t kMostEventsAmidFaults = 32;
constexpr int kMostLooks = 3;
constexpr int kTriesBeforeFilling = 400;
constexpr uintptr_t kLowestMapping = 64 * kKiB;

constexpr Duration kLingerStep = 200us;
constexpr Duration kTimeToServe = 400us;
constexpr Duration kRunOfHolds = 3ms;
constexpr Duration kPauseBetweenHolds = 300us;

// For a wait that is nearly always a matter of microseconds.
void back_off(int tries) {
  constexpr int kEagerTries = 300;
  if (tries < kEagerTries) {
    std::this_thread::yield();
  } else {
    std::this_thread::sleep_for(50us);
  }
}

// Linux 6.12 reports a move that shrinks with its old length, and the unmapping of its tail only if
// part of that was registered. The same events can come from MREMAP_DONTUNMAP and an munmap(), so
// only the call can tell. Its thread has been held since the move, if cold pages are at stake.
void add_unreported_tail(Range unmapped, Changes::Reading reading, Hold& hold, Changes& changes) {
  const auto tail = changes.unreported_tail(unmapped);
  const auto shrinks = [&](const SleepingCall& call) {
    return call.number == SYS_mremap && call.range() == Range{unmapped.start, tail->end} &&
           round_up(call.arguments[2], kPageSize) == unmapped.bytes();
  };
  if (tail && hold.shows_call(shrinks)) {
    changes.add(Unmapped{*tail}, reading);
  }
}

bool waits_for_a_page_in_mremap(pid_t thread) {
  const auto call = sleeping_call(thread);
  return call && call->number == SYS_mremap && wait_channel(thread) == "handle_userfault";
}

// By the ids that their faults give.
std::map<pid_t, pid_t> threads_that_wait_for_a_page_in_mremap(ProcessHandle& process) {
  std::map<pid_t, pid_t> found;
  for (const pid_t member : process.processes()) {
    for (const pid_t thread : threads_of(member)) {
      // To ask for the call of one that repeats a fault would wait until it next has a processor.
      if (wait_channel(thread) == "handle_userfault" && waits_for_a_page_in_mremap(thread)) {
        found[inner_id_of(thread).value_or(thread)] = thread;
      }
    }
  }
  return found;
}

// The kernel may choose a place that a move has left which is not reported yet. And this call has
// only one event, so a hold after that would not keep it from moving its pages on.
bool may_overtake_a_move(const SleepingCall& call) {
  return call.number == SYS_mremap &&
         (call.arguments[3] & (MREMAP_DONTUNMAP | MREMAP_FIXED)) == MREMAP_DONTUNMAP;
}

}  // namespace

// If mremap() moves a locked mapping and makes it longer, it fills the new part before it queues
// its event. Those faults cannot wait for the layout to come to rest.
void LayoutTracker::read_until_settled(const std::function<void(const FaultTaker&)>& read_some,
                                       const Changes& changes) {
  std::set<uintptr_t> faulted;  // A thread that is being stopped can repeat one without end.
  SpinningThreads spinning([this] { return process_.processes(); });
  std::map<pid_t, pid_t> filling;
  bool has_filled = false;
  const FaultTaker take_fault = [&](const Fault& fault) {
    spinning.note_fault(fault.thread);
    faulted.insert(fault.page);
    const auto filler = filling.find(fault.thread);
    const auto call = filler != filling.end() ? sleeping_call(filler->second) : std::nullopt;
    if (call &&
        call->number != SYS_mremap) {  // It has ended, and another keeps the layout changing.
      filling.erase(filler);
    } else if (filler != filling.end()) {
      has_filled = serve_early(filler->second, fault.page, changes);
    }
  };
  for (int tries = 1; process_.layout_is_changing(); ++tries) {
    if (process_.uffd().has_message()) {
      read_some(take_fault);
      tries = std::exchange(has_filled, false) ? 0 : tries;
    } else {
      back_off(tries);
    }
    if (tries > 0 && tries % kTriesBeforeFilling == 0) {
      filling = threads_that_wait_for_a_page_in_mremap(process_);
      if (!filling.empty()) {
        process_.uffd().wake({kLowestMapping, kUserAddresses.end});  // Its fault has been read.
      }
    }
  }
  for (const uintptr_t page : faulted) {
    process_.uffd().wake(Range::of_pages(page, 1));
  }
}

// A private page that is out has a marker, where the kernel puts nothing, or else is among these.
// But mremap() faults only on pages that it has added, whatever the map still has in their place.
bool LayoutTracker::serve_early(pid_t thread, uintptr_t page, const Changes& changes) {
  const Range one = Range::of_pages(page, 1);
  const auto injected = process_.injected();
  const bool is_empty = ((changes.reach_of(map_.unmarked() | evictions_.pages()) & one).empty() ||
                         waits_for_a_page_in_mremap(thread)) &&
                        !(injected && injected->helper->own_range().contains(page)) &&
                        process_.unhindered().state_of(one) != Userfaultfd::State::kUnregistered;
  const bool filled = serve_early_(process_, thread, page, is_empty);
  if (filled && is_empty) {
    map_.note_mapped(one);
  }
  return filled;
}

void LayoutTracker::follow(std::optional<Message> first) {
  Round round{EventCallers(process_)};
  if (first) {
    gather(*std::move(first), false, round);
  }
  for (int looks = 0; looks == 0 || !try_to_apply(round); ++looks) {
    if (looks == kMostLooks || has_unmarked_pages()) {
      hold(round);
    }
    read_until_settled([&](const FaultTaker& take_fault) { read_one(round, take_fault); },
                       round.changes);
  }
  mark_the_rest(map_, process_.uffd());
  if (round.hold) {
    // A thread that starts another change the moment it is let go would leave no time for faults.
    const bool serving = !round.faults.empty() || !fault_queue_.empty();
    round.hold->linger(holds_in_a_row_++ * kLingerStep + (serving ? kTimeToServe : 0us));
    last_hold_ = monotonic_now();
  }
}

void LayoutTracker::audit() {
  for (audit_is_due_ = true; audit_is_due_;) {
    follow(std::nullopt);
  }
}

bool LayoutTracker::has_forks(const Round& round) const {
  return !round.children.empty() || process_.fork_is_under_way();
}

void LayoutTracker::hold(Round& round) {
  if (round.hold) {
    return;
  }
  // The other threads would else have no time to run, nor to be served, since a ptrace stop
  // withdraws their faults.
  if (monotonic_now() - last_hold_ < kRunOfHolds) {
    std::this_thread::sleep_for(kPauseBetweenHolds);
  }
  round.hold.emplace(process_);
}

void LayoutTracker::read_one(Round& round, const FaultTaker& take_fault) {
  for (const EventCallers::Caller& caller : round.callers.before_read(round.children.size())) {
    if (caller.call.maps_over() && may_register(round)) {
      register_replacement(caller.call.range());
    } else if (may_overtake_a_move(caller.call)) {
      hold(round);
    }
  }
  // A loose thread may fork the moment that its event has been read.
  const bool loose = round.hold && !round.hold->is_complete();
  if (loose && has_unmarked_pages() && !round.is_flooded) {
    round.hold->note_loose_calls();
  }
  const bool precedes_forks = loose && !has_forks(round);
  auto message = process_.read_message();
  const auto* fault = message ? std::get_if<Fault>(&*message) : nullptr;
  if (message) {
    round.is_flooded = fault != nullptr && !round.faults.emplace(fault->thread, fault->page).second;
  }
  if (fault != nullptr) {
    take_fault(*fault);
  } else if (message) {
    gather(*std::move(message), precedes_forks, round);
  }
}

void LayoutTracker::gather(Message event, bool precedes_forks, Round& round) {
  round.callers.after_event();
  if (round.hold && ++round.events_despite_hold % kMostEventsAmidFaults == 0) {
    round.hold->stop_busy_sharers();
  }
  if (const auto* unmapping = std::get_if<Unmapped>(&event);
      unmapping != nullptr && may_register(round)) {
    register_replacement(unmapping->range);
  }
  const bool amid_faults = !round.faults.empty() || !fault_queue_.empty();
  if (auto* fork = std::get_if<Forked>(&event)) {
    forks_.receive(std::move(fork->child), round.children);
  } else {
    const Changes::Reading reading{round.hold && round.hold->is_complete(),
                                   precedes_forks || !has_forks(round)};
    if (const auto* unmapping = std::get_if<Unmapped>(&event); unmapping != nullptr && round.hold) {
      add_unreported_tail(unmapping->range, reading, *round.hold, round.changes);
    }
    round.changes.add(event, reading);
  }
  // Its thread has yet to report the unmapping of the source. A marker does not say whose it is, so
  // there must be no chain of moves that could be taken for another.
  if (const auto* move = std::get_if<Remapped>(&event);
      move != nullptr &&
      (round.hold || map_.has_pages_out(move->from) || map_.has_pages_out(move->destination()))) {
    hold(round);
    round.hold->after_move();
  } else if (++round.events > (amid_faults ? kMostEventsAmidFaults : kMostEvents)) {
    hold(round);
  }
}

// False if another change has begun meanwhile.
bool LayoutTracker::try_to_apply(Round& round) {
  // A child could not tell afterwards where the pages came from, a move would overwrite them, and
  // an erasure of the place that they have left would give up their slots.
  if (audit_is_due_ || !round.children.empty() || lands_on_cold_pages(round.changes, map_) ||
      (process_.may_have_sharer && !map_.pages_out(round.changes.touched()).empty())) {
    const Audit audit = audit_markers(process_, map_, round.changes);
    audit_is_due_ = audit != Audit::kDone;
    if (audit == Audit::kUnsteady) {
      return false;
    }
  }
  const RangeSet touched = round.changes.touched();
  for (const Range range : round.children.empty() ? touched : kUserAddresses) {
    evictions_.finish(range);
  }
  const bool at_stake = !round.children.empty() || !map_.pages_out(touched).empty();
  ViewedPageTable table(process_.handles(), at_stake ? process_.lasting_view() : nullptr);
  const Outcome outcome(round.changes, map_, table, [&](Range range) {
    return round.hold && round.hold->shows_failure(range);
  });
  if (!outcome.is_known()) {
    return false;
  }
  std::optional<RangeSet> not_inherited;
  const auto ask_flags = [&] {
    const auto thread = not_inherited ? std::nullopt : process_.any_thread();
    if (thread) {
      not_inherited.emplace();
      for (const Range range : ranges_not_inherited(*thread)) {
        not_inherited->append(range);
      }
    }
    return not_inherited.value_or(RangeSet());
  };
  for (ForkHandler::Child& child : round.children) {
    child.map.emplace(inherit(map_, outcome, table, child.table, ask_flags));
  }
  // The children's maps may rest on what the parent's page table has shown since.
  if (!round.children.empty() && (has_unmarked_pages() || !outcome.moves().empty()) &&
      table.is_changing()) {
    return false;
  }
  // MADV_FREE leaves the markers, which an audit must not take for those of a move.
  const Changes& changes = round.changes;
  map_.outlived() = changes.reach_of(
      map_.outlived() | (changes.reach_of(map_.pages_out(touched)) & changes.discarded()));
  for (ForkHandler::Child& child : round.children) {
    child.map->note_outlived(map_.outlived());
  }
  if (!round.children.empty()) {
    // They are about to share the slots of those pages, and the parent may exit at once.
    evictions_.wait_until_all_read();
    for (ForkHandler::Child& child : round.children) {
      stranded_.update(child);
    }
    forks_.release(round.children);
  }
  apply(outcome);
  return true;
}

void LayoutTracker::apply(const Outcome& outcome) {
  const Changes& changes = outcome.changes();
  for (const auto& [address, pages] : outcome.apply_to(map_)) {
    discards_.note(address, pages * kPageSize);
  }
  if (!changes.moves().empty()) {
    stranded_.after_moves();
  }
  remove_outlived_markers(process_, map_);
  if (outcome.moves().size() > 1) {
    find_resident_pages(outcome);
  }
  find_new_pages(changes);
  trace(changes);
}

// They have no markers, so the map may have put them in the wrong place, and never evict them.
void LayoutTracker::find_resident_pages(const Outcome& outcome) {
  const auto view = process_.lasting_view();
  for (const Changes::Move& move : view ? outcome.moves() : std::vector<Changes::Move>()) {
    view->scan(move.destination(), [&](Range run, Residence) { map_.note_mapped(run); });
  }
}

// What has taken the place of a mapping may be registered and filled already, and the map has just
// forgotten its pages with the old ones.
void LayoutTracker::find_new_pages(const Changes& changes) {
  const auto view = process_.view_unless_newborn();
  for (const Changes::Erasure& erasure : changes.erasures()) {
    if (view && erasure.kind != Changes::Erasure::kDiscard) {
      view->scan(erasure.range, [&](Range run, Residence) {
        if (process_.is_surely_registered(Range::of_pages(run.start, 1))) {
          map_.note_mapped(run);
        }
      });
    }
  }
}

// Only markers can then say what an unmapping did, so that must be all there is to ask.
bool LayoutTracker::may_register(const Round& round) const {
  return round.changes.moves().empty() && !has_unmarked_pages() && !has_forks(round);
}

// What mmap(MAP_FIXED) puts into a registered mapping merges with the rest of that only if it is
// registered before it is written to, or asked about. Unless it merges, mremap() refuses the whole.
void LayoutTracker::register_replacement(Range unmapped) {
  const auto injected = process_.injected();
  const auto fresh = injected ? injected->view.mapping_from(unmapped.start) : std::nullopt;
  if (fresh && fresh->range == unmapped && !fresh->heap && process_.pageable(*fresh, *injected) &&
      (process_.is_surely_registered(Range::of_pages(unmapped.start - kPageSize, 1)) ||
       process_.is_surely_registered(Range::of_pages(unmapped.end, 1))) &&
      process_.uffd().register_range(unmapped)) {
    injected->view.scan(unmapped, [&](Range run, Residence) { map_.note_mapped(run); });
  }
}

void LayoutTracker::forget_unregistered(Range range) {
  evictions_.finish(range);
  const auto is_registered = [&](Range pages) {
    return process_.uffd().state_of(pages) != Userfaultfd::State::kUnregistered;
  };
  if (const RangeSet out = map_.pages_out(range);
      std::ranges::any_of(out, [&](Range run) { return !is_registered(run); })) {
    audit();
  }
  for (const Range run : map_.pages_out(range)) {
    for (uintptr_t page = run.start; page < run.end; page += kPageSize) {
      // An mremap that begins during a question also makes the page seem absent. Its event stays
      // unread while we are here, so asking again tells the two apart.
      if (const Range one = Range::of_pages(page, 1); !is_registered(one) && !is_registered(one)) {
        map_.forget(one);
      }
    }
  }
}

void LayoutTracker::trace(const Changes& changes) {
  for (const Changes::Move& move : changes.moves()) {
    trace_.note(Trace::Kind::kMovedFrom, process_.short_name(), move.from);
    trace_.note(Trace::Kind::kMovedTo, process_.short_name(), move.destination());
  }
  for (const Changes::Erasure& erasure : changes.erasures()) {
    trace_.note(Trace::Kind::kFreed, process_.short_name(), erasure.range);
  }
}

}  // namespace spillway::pager
