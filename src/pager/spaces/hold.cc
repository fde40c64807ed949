#include "pager/spaces/hold.h"

#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

// A thread that has changed the layout needs microseconds to queue its event and fall asleep. So
// this waits until the thread sleeps, or has had far more of a processor than that.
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
  const auto thread = is_complete() ? std::nullopt : process_.any_thread();
  for (const pid_t sharer : thread ? process_.processes_sharing(*thread) : std::vector<pid_t>()) {
    if (sharer != process_.pid() && !sharer_stops_.contains(sharer) &&
        std::ranges::any_of(threads_of(sharer), waits_with_an_event)) {
      sharer_stops_.emplace(sharer, process_.stop_sharer(sharer));
    }
  }
}

void Hold::note_loose_calls() {
  note_calls_in(loose_);
}

EventCallers::Found Hold::calls() {
  note_calls_in(std::array{process_.pid()});
  EventCallers::Found found;
  for (const auto& [thread, caller] : last_calls_) {
    found.callers.push_back(caller);
  }
  return found;
}

bool Hold::shows_call(const std::function<bool(const SleepingCall&)>& is_such) {
  const auto seen = [&] {
    return std::ranges::any_of(last_calls_,
                               [&](const auto& entry) { return is_such(entry.second.call); });
  };
  if (!seen()) {
    note_calls_in(std::array{process_.pid()});
  }
  return seen();
}

// After an mmap() that succeeds, the range holds a new mapping, and no neighbour can grow there.
bool Hold::shows_failure(Range range) {
  note_calls_in(std::array{process_.pid()});
  return std::ranges::count(mapped_over_, range) > 0 ||
         std::ranges::any_of(last_calls_, [&](const auto& entry) {
           const auto& [process, thread, call] = entry.second;
           const long result =
               stop_ && unmaps(call, range) ? stop_->result_of_call(thread).value_or(0) : 0;
           // Other errors can meet mremap() when it has made room already.
           return result == -EPERM || (result < 0 && call.number == SYS_munmap);
         });
}

void Hold::note_calls_in(std::span<const pid_t> processes) {
  for (const pid_t process : processes) {
    for (const pid_t thread : threads_of(process)) {
      const auto call = await_sleep(thread);
      last_calls_[thread] = {process, thread, call.value_or(SleepingCall{})};
      if (call && call->maps_over()) {
        mapped_over_.push_back(call->range());
      }
    }
  }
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
