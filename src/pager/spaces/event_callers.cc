#include "pager/spaces/event_callers.h"

#include <sys/syscall.h>

#include <algorithm>
#include <set>
#include <thread>

namespace spillway::pager {
namespace {

constexpr Duration kPauseBetweenLooks = 20us;
constexpr int kMostLooksForCallers = 1000;
constexpr size_t kFewThreads = 32;

}  // namespace

std::optional<SleepingCall> await_sleep(pid_t thread) {
  constexpr uint64_t kAmpleTicks = 3;
  std::optional<uint64_t> ticks_at_first;
  for (;; std::this_thread::sleep_for(50us)) {
    const auto call = sleeping_call(thread);
    const auto stat = call ? std::nullopt : thread_stat(thread);
    if (!stat) {
      return call;
    }
    const uint64_t ticks = stat->user_ticks + stat->system_ticks;
    ticks_at_first = ticks_at_first.value_or(ticks);
    if (ticks >= *ticks_at_first + kAmpleTicks) {
      return std::nullopt;
    }
  }
}

// Events are read oldest first. So once some threads have been seen to wait, as many events belong
// to threads that a look from then on will find in their calls.
EventCallers::Found EventCallers::before_read(size_t forks) {
  Found found;
  for (int looks = 1; events_known_ <= 0; ++looks) {
    const std::vector<Caller> threads = list_threads();
    found = {.alone = threads.size() == 1};
    auto waiting = -static_cast<ptrdiff_t>(forks);
    bool needs_faults_read = false;
    std::set<pid_t> seen_since;
    for (const Caller& thread : threads) {
      const Wait wait = look_at(thread, found);
      needs_faults_read |= wait == Wait::kForPageInMove;
      if (wait == Wait::kForReader) {
        ++waiting;
        seen_since.clear();
      }
      seen_since.insert(thread.thread);
    }
    if (waiting > 0 && thorough_ && !found.alone) {
      for (const Caller& thread : list_threads()) {
        if (!seen_since.contains(thread.thread)) {
          look_at(thread, found);
        }
      }
    }
    if (waiting > 0 || !thorough_ || threads.empty() || looks == kMostLooksForCallers) {
      events_known_ = std::max<ptrdiff_t>(waiting, 1);
    } else if (needs_faults_read) {
      break;
    } else if (!process_.layout_is_changing()) {
      return {.may_read = false};
    } else {
      std::this_thread::sleep_for(kPauseBetweenLooks);
    }
  }
  return found;
}

void EventCallers::after_event() {
  --events_known_;
  has_read_event_ = true;
}

std::vector<EventCallers::Caller> EventCallers::list_threads() {
  const auto any = process_.any_thread();
  const auto injected = process_.injected();
  std::vector<Caller> threads;
  for (const pid_t member : !any        ? std::vector<pid_t>()
                            : thorough_ ? process_.processes_sharing(*any)
                                        : std::vector{process_.pid()}) {
    for (const pid_t thread : threads_of(member)) {
      if (!injected || thread != injected->helper->id()) {
        threads.push_back({member, thread});
      }
    }
  }
  return thorough_ || threads.size() <= kFewThreads ? threads : std::vector<Caller>();
}

EventCallers::Wait EventCallers::look_at(Caller thread, Found& found) const {
  const auto call = sleeping_call(thread.thread);
  if (!call && has_read_event_) {
    found.maybe_woken.emplace(thread.thread, thread);
  }
  if (!call || (call->number == SYS_futex && !call->is_of_a_worker())) {
    return Wait::kOther;
  }
  if (!call->is_of_a_worker() &&
      (call->number == SYS_mmap || call->number == SYS_mremap || call->number == SYS_madvise)) {
    thread.call = *call;
    found.callers.push_back(thread);
  }
  const std::string channel = wait_channel(thread.thread);
  found.has_vfork |= is_wait_for_vfork_child(channel);
  if (channel.starts_with("userfaultfd_event")) {
    if (call->is_of_a_worker()) {
      found.workers.push_back(thread.thread);
    }
    return Wait::kForReader;
  }
  // See LayoutTracker::read_until_settled().
  return call->number == SYS_mremap && channel == "handle_userfault" ? Wait::kForPageInMove
                                                                     : Wait::kOther;
}

}  // namespace spillway::pager
