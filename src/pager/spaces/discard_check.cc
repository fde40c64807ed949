#include "pager/spaces/discard_check.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "container/procfs.h"
#include "pager/process/memory/ring_advice.h"

namespace spillway::pager {
namespace {

constexpr Duration kPauseBetweenQuestions = 20us;
constexpr Duration kTimeToDiscard = 200ms;
constexpr int kMostWaitsForCalls = 20'000;

bool is_under_a_debugger(pid_t thread) {
  const auto tracer = static_cast<pid_t>(status_number(thread, "TracerPid"));
  return tracer != 0 && ::tgkill(::getpid(), tracer, 0) < 0;
}

bool promises_zeros(int advice) {
  return advice == MADV_DONTNEED || advice == MADV_DONTNEED_LOCKED;
}

bool has_ring_workers(pid_t process) {
  return std::ranges::any_of(threads_of(process), [](pid_t thread) {
    return thread_stat(thread).value_or(TaskStat{}).is_io_worker();
  });
}

bool has_move_under_way(ProcessHandle& process) {
  const auto moves = [](pid_t thread) {
    return await_sleep(thread).value_or(SleepingCall()).number == SYS_mremap;
  };
  return process.layout_is_changing() &&
         std::ranges::any_of(process.processes(), [&](pid_t member) {
           return std::ranges::any_of(threads_of(member), moves);
         });
}

// Where these changes may have put other pages than those that a discard has left.
RangeSet replaced_by(const Changes& changes) {
  RangeSet places;
  for (const Changes::Move& move : changes.moves()) {
    places |= move.destination();
  }
  for (const Changes::Erasure& erasure : changes.erasures()) {
    places |= erasure.kind == Changes::Erasure::kDiscard ? Range() : erasure.range;
  }
  return places;
}

}  // namespace

void DiscardCheck::hold_callers(const EventCallers::Found& found) {
  if (!is_needed()) {
    return;
  }
  for (const EventCallers::Caller& caller : found.callers) {
    hold_if_discarding(caller, found.alone);
  }
  for (const auto& [thread, caller] : found.maybe_woken) {
    // A child of vfork discards nothing, and may never sleep.
    if (caller.process == process_.pid() || !found.has_vfork) {
      hold_running(caller);
    }
  }
  workers_.insert(found.workers.begin(), found.workers.end());
}

void DiscardCheck::hold_if_discarding(const EventCallers::Caller& caller, bool alone) {
  const auto& [process, thread, call] = caller;
  if (call.number != SYS_madvise || call.is_of_a_worker()) {
    return;
  }
  advised_ |= call.range();
  // A thread that has exited since may have split it already.
  if (!promises_zeros(static_cast<int>(call.arguments[2])) || callers_.contains(thread) ||
      (alone && process_.is_surely_registered(call.range()))) {
    return;
  }
  if (!is_under_a_debugger(thread)) {
    callers_.emplace(thread, Caller{call.range(), process_.stop_thread(process, thread)});
  } else if (auto frozen = FrozenThread::freeze(thread)) {
    callers_.emplace(thread, Caller{call.range(), std::nullopt, *std::move(frozen)});
  } else {
    spdlog::debug("cannot freeze thread {}: {}", thread, frozen.error().message);
    unheld_ |= call.range();
  }
}

// If it is in a discard, that will count as missed, and its call is found then. A stop could fail a
// worker's request, and another process's could wait for an exec.
void DiscardCheck::hold_running(EventCallers::Caller caller) {
  const pid_t thread = caller.thread;
  if (running_.contains(thread) || callers_.contains(thread) ||
      thread_stat(thread).value_or(TaskStat{}).is_worker()) {
    return;
  }
  if (caller.process == process_.pid() && !is_under_a_debugger(thread)) {
    running_.emplace(thread, process_.stop_thread(caller.process, thread));
  } else if (const auto call = await_sleep(thread)) {
    caller.call = *call;
    hold_if_discarding(caller, false);
  }
}

bool DiscardCheck::has_missed(const Removed& event) const {
  return is_needed() && !(RangeSet(event.range) - advised_).empty();
}

void DiscardCheck::note_missed(const Removed& event, bool was_held) {
  missed_.push_back({event.range, was_held});
}

void DiscardCheck::await_calls() const {
  std::set<pid_t> threads = workers_;
  for (const auto& [thread, caller] : callers_) {
    threads.insert(thread);
  }
  int waits = 0;
  for (const pid_t thread : threads) {
    const auto is_busy = [&] {
      const char state = thread_stat(thread).value_or(TaskStat{}).state;
      const bool is_held = workers_.contains(thread) ? process_.is_being_stopped()
                                                     : status_number(thread, "TracerPid") != 0;
      // One that waits for a page has left its discard, and gets none until this has ended.
      return is_held &&
             (state == 'R' || (state == 'D' && wait_channel(thread) != "handle_userfault"));
    };
    while (is_busy() && !process_.layout_is_changing() && ++waits < kMostWaitsForCalls) {
      std::this_thread::sleep_for(kPauseBetweenQuestions);
    }
  }
}

bool DiscardCheck::finish_short_ones(const Changes& changes) const {
  const bool has_any = !callers_.empty() || !missed_.empty() || !unheld_.empty();
  const auto view = has_any ? process_.lasting_view() : nullptr;
  if (!view) {
    return false;
  }
  const RangeSet replaced = replaced_by(changes);
  bool any = false;
  for (const Changes::Erasure& erasure : changes.erasures()) {
    if (erasure.kind != Changes::Erasure::kDiscard) {
      continue;
    }
    if (finish_for_callers(erasure.range, *view)) {
      any = true;
    } else if ((RangeSet(erasure.range) - unheld_).empty()) {
      give_up(pages_beyond_split(erasure.range, *view) - replaced, "a debugger has its thread");
    }
  }
  for (const Missed& missed : missed_) {
    any |= finish_missed(missed, replaced, *view);
  }
  return any;
}

// No page can have come into registered memory since, as no fault has been served.
RangeSet DiscardCheck::pages_left_in(Range range, const MemoryView& view) const {
  RangeSet left;
  view.scan(range, [&](Range run, Residence residence) {
    while (residence != Residence::kZeroPage && !run.empty()) {
      const auto mapping = view.mapping_from(run.start);
      const Range piece = mapping ? run & mapping->range : Range();
      if (piece.empty()) {
        return;
      }
      if (mapping->anonymous && process_.is_surely_registered(piece)) {
        left.append(piece);
      }
      run.start = piece.end;
    }
  });
  return left;
}

bool DiscardCheck::finish_for_callers(Range range, const MemoryView& view) const {
  bool any = false;
  for (const auto& [thread, caller] : callers_) {
    const RangeSet left = caller.range.covers(range) ? pages_left_in(range, view) : RangeSet();
    if (!left.empty()) {
      caller.stop ? caller.stop->repeat_advice(thread) : fill_with_zeros(left, view);
      any = true;
    }
  }
  return any;
}

// An event's range lay within one mapping when it was queued.
RangeSet DiscardCheck::pages_beyond_split(Range range, const MemoryView& view) const {
  const auto first = view.mapping_from(range.start);
  return first && first->range.contains(range.start) && first->range.end < range.end
             ? pages_left_in({first->range.end, range.end}, view)
             : RangeSet();
}

// Its thread may have yet to get a processor.
bool DiscardCheck::is_emptied_up_to_split(Range range, const MemoryView& view) const {
  for (const Instant deadline = monotonic_now() + kTimeToDiscard; monotonic_now() < deadline;
       std::this_thread::sleep_for(kPauseBetweenQuestions)) {
    if (const RangeSet beyond = pages_beyond_split(range, view);
        pages_left_in(range, view) == beyond) {
      return !beyond.empty();
    }
  }
  return false;
}

// The event does not give the advice, and MADV_FREE leaves pages too, also before the split. But
// those may become zeros for as long as nothing has used them.
bool DiscardCheck::finish_missed(const Missed& missed, const RangeSet& replaced,
                                 const MemoryView& view) const {
  if ((RangeSet(missed.range) - advised_).empty()) {
    return false;
  }
  const RangeSet left = pages_beyond_split(missed.range, view) - replaced;
  if (left.empty()) {
    return false;
  }
  const bool has_workers = has_ring_workers(process_.pid());
  const auto requests =
      has_workers ? find_ring_advice(view, missed.range) : std::vector<RingAdvice>();
  if ((!requests.empty() && std::ranges::none_of(requests, promises_zeros, &RingAdvice::advice)) ||
      !is_emptied_up_to_split(missed.range, view)) {
    return false;
  }
  if (!missed.was_held) {
    give_up(left, "it could not be held in time");
  } else if (has_workers &&
             (requests.empty() || std::ranges::any_of(requests, &RingAdvice::has_successor))) {
    give_up(left, "a request that is linked to it in an io_uring may have used them");
  } else {
    fill_with_zeros(left, view);
  }
  return true;
}

// No call takes pages out of another process, and a debugger may have stopped the helper.
void DiscardCheck::fill_with_zeros(const RangeSet& pages, const MemoryView& view) const {
  const auto thread = process_.any_thread();
  for (const Range run : thread ? pages : RangeSet()) {
    if (const Status filled = zero_memory(*thread, run); !filled && !process_.gone()) {
      give_up(pages_left_in(run, view), filled.error().message);
    }
  }
}

// What has been written there since cannot be told from the old bytes, so neither zeros nor the
// pages as they are would be right. A move that is not reported yet may have brought them, though.
void DiscardCheck::give_up(const RangeSet& left, std::string_view why) const {
  if (left.empty() || has_move_under_way(process_)) {
    return;
  }
  for (const pid_t process : process_.processes()) {
    spdlog::critical(
        "killing process {}: this kernel has left old bytes in {} pages from {:#x}, since their "
        "mapping was split while they were discarded, and {}; boot a later one (see "
        "docs/limits.md)",
        process, left.pages(), left.first_page(), why);
    ::kill(process, SIGKILL);
  }
}

}  // namespace spillway::pager
