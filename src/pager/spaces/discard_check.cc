#include "pager/spaces/discard_check.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kPauseBetweenQuestions = 20us;
constexpr int kMostQuestions = 1000;
constexpr int kMostWaitsForCalls = 20'000;

}  // namespace

void DiscardCheck::before_read() {
  // Events are read oldest first. Asking again for each would let spinning faults keep them out.
  if (events_known_ > 0 || !is_needed()) {
    return;
  }
  events_known_ = 1;
  const auto any = process_.any_thread();
  std::vector<pid_t> threads = any ? threads_of(*any) : std::vector<pid_t>();
  if (const auto injected = process_.injected()) {
    std::erase(threads, injected->helper->id());
  }
  for (int i = 0; threads.size() > 1 && i < kMostQuestions && !hold_callers(threads) &&
                  process_.layout_is_changing();
       ++i) {
    std::this_thread::sleep_for(kPauseBetweenQuestions);
  }
}

// False if the event's thread may be among those that run, which do not say what call they are in.
bool DiscardCheck::hold_callers(std::span<const pid_t> threads) {
  int waiting = 0;
  bool all_asleep = true;
  for (const pid_t thread : threads) {
    const auto call = sleeping_call(thread);
    all_asleep &= call.has_value();
    if (!call) {
      continue;
    }
    if (call->number != SYS_futex && wait_channel(thread).starts_with("userfaultfd_event")) {
      ++waiting;
    }
    const auto advice = static_cast<int>(call->arguments[2]);
    if (call->number == SYS_madvise &&
        (advice == MADV_DONTNEED || advice == MADV_DONTNEED_LOCKED) && !callers_.contains(thread)) {
      const Range range{call->arguments[0],
                        call->arguments[0] + round_up(call->arguments[1], kPageSize)};
      callers_.emplace(thread, Caller{process_.stop_thread(thread), range});
    }
  }
  events_known_ = std::max(waiting, 1);
  return waiting > 0 || all_asleep;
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
void DiscardCheck::repeat_short_ones(const Changes& changes) const {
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
      }
    }
  }
}

}  // namespace spillway::pager
