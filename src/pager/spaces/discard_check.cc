#include "pager/spaces/discard_check.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kPauseBetweenQuestions = 20us;
constexpr int kMostWaitsForCalls = 20'000;

}  // namespace

void DiscardCheck::hold_callers(const EventCallers::Found& found) {
  for (const auto& [process, thread, call] : found.callers) {
    advised_ |= is_needed() && call.number == SYS_madvise ? call.range() : Range();
    const auto advice = static_cast<int>(call.arguments[2]);
    const bool discards =
        call.number == SYS_madvise && (advice == MADV_DONTNEED || advice == MADV_DONTNEED_LOCKED);
    // A thread that has exited since may have split it already.
    if (is_needed() && discards && !callers_.contains(thread) &&
        !(found.alone && process_.is_surely_registered(call.range()))) {
      callers_.emplace(thread, Caller{process_.stop_thread(process, thread), call.range()});
    }
  }
}

bool DiscardCheck::has_missed(const Removed& event) const {
  return is_needed() && !(RangeSet(event.range) - advised_).empty();
}

void DiscardCheck::await_calls() const {
  int waits = 0;
  for (const auto& [thread, caller] : callers_) {
    const auto is_busy = [id = thread] {
      const char state = thread_stat(id).value_or(TaskStat{}).state;
      return (state == 'R' || state == 'D') && status_number(id, "TracerPid") != 0;
    };
    while (is_busy() && !process_.layout_is_changing() && ++waits < kMostWaitsForCalls) {
      std::this_thread::sleep_for(kPauseBetweenQuestions);
    }
  }
}

// No page can have come into registered memory since, as no fault has been served.
bool DiscardCheck::repeat_short_ones(const Changes& changes) const {
  bool any = false;
  const auto view = callers_.empty() ? nullptr : process_.lasting_view();
  for (const Changes::Erasure& erasure : changes.erasures()) {
    bool left = false;
    if (view && erasure.kind == Changes::Erasure::kDiscard) {
      view->scan(erasure.range, [&](Range run, Residence) {
        left = left || process_.uffd().state_of(Range::of_pages(run.start, 1)) !=
                           Userfaultfd::State::kUnregistered;
      });
    }
    for (const auto& [thread, caller] : callers_) {
      if (left && caller.range.covers(erasure.range)) {
        caller.stop.repeat_advice(thread);
        any = true;
      }
    }
  }
  return any;
}

}  // namespace spillway::pager
