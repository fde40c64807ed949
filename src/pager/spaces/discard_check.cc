#include "pager/spaces/discard_check.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kPauseBetweenQuestions = 20us;
constexpr int kMostWaitsForCalls = 20'000;

bool is_under_a_debugger(pid_t thread) {
  const auto tracer = static_cast<pid_t>(status_number(thread, "TracerPid"));
  return tracer != 0 && ::tgkill(::getpid(), tracer, 0) < 0;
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
  const auto advice = static_cast<int>(call.arguments[2]);
  // A thread that has exited since may have split it already.
  if ((advice != MADV_DONTNEED && advice != MADV_DONTNEED_LOCKED) || callers_.contains(thread) ||
      (alone && process_.is_surely_registered(call.range()))) {
    return;
  }
  if (!is_under_a_debugger(thread)) {
    callers_.emplace(thread, Caller{call.range(), process_.stop_thread(process, thread)});
  } else if (auto frozen = FrozenThread::freeze(thread)) {
    callers_.emplace(thread, Caller{call.range(), std::nullopt, *std::move(frozen)});
  } else {
    spdlog::debug("cannot freeze thread {}: {}", thread, frozen.error().message);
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
      return (state == 'R' || state == 'D') && is_held;
    };
    while (is_busy() && !process_.layout_is_changing() && ++waits < kMostWaitsForCalls) {
      std::this_thread::sleep_for(kPauseBetweenQuestions);
    }
  }
}

bool DiscardCheck::finish_short_ones(const Changes& changes) const {
  const auto view = callers_.empty() && missed_.empty() ? nullptr : process_.lasting_view();
  if (!view) {
    return false;
  }
  bool any = false;
  for (const Changes::Erasure& erasure : changes.erasures()) {
    any |= erasure.kind == Changes::Erasure::kDiscard && finish_for_callers(erasure.range, *view);
  }
  for (const Missed& missed : missed_) {
    any |= finish_missed(missed, *view);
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
      caller.stop ? caller.stop->repeat_advice(thread) : fill_with_zeros(left);
      any = true;
    }
  }
  return any;
}

// The event does not give the advice, and MADV_FREE leaves pages too. But those may become zeros
// for as long as the program has not run.
bool DiscardCheck::finish_missed(const Missed& missed, const MemoryView& view) const {
  const auto first = view.mapping_from(missed.range.start);
  if (!first || first->range.covers(missed.range) || (RangeSet(missed.range) - advised_).empty()) {
    return false;
  }
  const RangeSet left = pages_left_in(missed.range, view);
  if (left.empty() || !(left & first->range).empty()) {
    return false;
  }
  if (missed.was_held) {
    fill_with_zeros(left);
  } else {
    spdlog::error(
        "process {} split {:#x}-{:#x} while it discarded that, and this kernel has left old bytes "
        "in {} pages; boot a later one (see docs/limits.md)",
        process_.pid(), missed.range.start, missed.range.end, left.pages());
  }
  return true;
}

// No call takes pages out of another process, and a debugger may have stopped the helper.
void DiscardCheck::fill_with_zeros(const RangeSet& pages) const {
  const auto thread = process_.any_thread();
  for (const Range run : thread ? pages : RangeSet()) {
    if (const Status filled = zero_memory(*thread, run); !filled && !process_.gone()) {
      spdlog::error("a discard in process {} has left old bytes: {}", process_.pid(),
                    filled.error().message);
    }
  }
}

}  // namespace spillway::pager
