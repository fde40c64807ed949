#include "pager/spaces/hold.h"

#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

bool waits_with_an_event(pid_t thread) {
  return wait_channel(thread).starts_with("userfaultfd_event");
}

bool unmaps(const SleepingCall& call, Range range) {
  return call.number == SYS_munmap
             ? call.range() == range
             : call.number == SYS_mremap &&
                   (call.range().end == range.end || call.arguments[4] == range.start);
}

}  // namespace

Hold::Hold(ProcessHandle& process) : process_(process) {
  if (const auto thread = process.any_thread()) {
    stop_.emplace(process.stop_threads());
    loose_ = process.processes_sharing(*thread);
    if (stop_->wait_until_begun()) {
      std::erase(loose_, process.pid());
    }
  }
}

void Hold::after_move() {
  if (stop_) {
    stop_->include_newcomers();
  }
  note_loose_calls();
}

void Hold::stop_busy_sharers() {
  for (const pid_t sharer : is_complete() ? std::vector<pid_t>() : process_.processes()) {
    if (sharer != process_.pid() && !sharer_stops_.contains(sharer) &&
        std::ranges::any_of(threads_of(sharer), waits_with_an_event)) {
      sharer_stops_.emplace(sharer, process_.stop_sharer(sharer));
    }
  }
}

void Hold::note_loose_calls() {
  note_calls_in(loose_);
}

bool Hold::shows_call(const std::function<bool(const SleepingCall&)>& is_such) {
  const auto seen = [&] {
    return std::ranges::any_of(last_calls_,
                               [&](const auto& entry) { return is_such(entry.second.call); });
  };
  if (!seen()) {
    note_calls_in(std::array{process_.checked_pid()});
  }
  return seen();
}

// After an mmap() that succeeds, the range holds a new mapping, and no neighbour can grow there.
bool Hold::shows_failure(Range range) {
  note_calls_in(std::array{process_.checked_pid()});
  return std::ranges::count(mapped_over_, range) > 0 ||
         std::ranges::any_of(last_calls_, [&](const auto& entry) {
           const auto& [process, thread, call] = entry.second;
           const long result =
               stop_ && unmaps(call, range) ? stop_->result_of_call(thread).value_or(0) : 0;
           // Other errors can meet mremap() when it has made room already.
           return result == -EPERM || (result < 0 && call.number == SYS_munmap);
         });
}

// A thread that has changed the layout needs microseconds to queue its event and fall asleep. So
// this waits until each thread sleeps, or has had far more of a processor than that.
void Hold::note_calls_in(std::span<const pid_t> processes) {
  std::vector<EventCallers::Caller> left;
  for (const pid_t process : processes) {
    for (const pid_t thread : threads_of(process)) {
      left.push_back({process, thread});
    }
  }
  for (bool is_new_look = true; !left.empty(); is_new_look = false) {
    if (!is_new_look) {
      std::this_thread::sleep_for(50us);
    }
    for (const EventCallers::Caller& each : std::exchange(left, {})) {
      const auto call = sleeping_call(each.thread);
      if (call) {
        running_since_.erase(each.thread);
      } else if (!has_had_ample_time(each.thread, is_new_look)) {
        left.push_back(each);
        continue;
      }
      last_calls_[each.thread] = {each.process, each.thread, call.value_or(SleepingCall{})};
      if (call && call->maps_over()) {
        mapped_over_.push_back(call->range());
      }
    }
  }
}

// Its time counts from an earlier look if it has been in the kernel ever since. That is so of one
// that faults in a call with a stop or a signal pending: it never sleeps, but repeats the fault.
bool Hold::has_had_ample_time(pid_t thread, bool is_new_look) {
  constexpr uint64_t kAmpleTicks = 3;
  const auto now = thread_stat(thread);
  if (!now) {
    return true;
  }
  TaskStat& since = running_since_.try_emplace(thread, *now).first->second;
  if (is_new_look && now->user_ticks != since.user_ticks) {
    since = *now;
  }
  return now->user_ticks + now->system_ticks >= since.user_ticks + since.system_ticks + kAmpleTicks;
}

void Hold::linger(Duration duration) const {
  if (stop_) {
    stop_->linger(duration);
  }
  for (const auto& [sharer, stop] : sharer_stops_) {
    stop.linger(duration);
  }
}

}  // namespace spillway::pager
