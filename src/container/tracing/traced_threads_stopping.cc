// The part of TracedThreads that brings threads to a stop, or leaves them in their calls.

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "container/tracing/ptrace_calls.h"
#include "container/tracing/replaced_file.h"
#include "container/tracing/thread_states.h"
#include "container/tracing/traced_threads.h"

namespace spillway {
namespace {

constexpr Duration kPauseWhileItRuns = 20us;
constexpr Duration kLookAtRunningEvery = 200us;
constexpr Duration kWatchFirstThreadFor = 100ms;

}  // namespace

// The thread runs on, in the state kOnlyTraced.
Status TracedThreads::seize(pid_t id) {
  if (abandoned_ || (crashed_.contains(id) && thread_stat(id).value_or(TaskStat{}).is_dying())) {
    return Error{ESRCH, "it is dumping core"};
  }
  being_seized_ = id;
  const Status seized = seize_from_former_tracer(id);
  // The first thread's id is ours already if one of our threads has called exec.
  const bool is_ours = (seized || (id == process_ && !has_exited(id))) && is_our_tracee(id);
  being_seized_ = 0;
  if (seized && is_ours) {
    threads_[id] = {.state = State::kOnlyTraced};
  } else if (seized || is_ours) {
    // Nobody else can have reaped it, so it has lost its id in an exec, which may never be
    // reported. What was known of the first thread must not be applied to the new program.
    trace(PTRACE_INTERRUPT, process_);
    threads_[process_] = {};
  }
  return is_ours ? Status() : seized;
}

Status TracedThreads::stop_all(pid_t spared, Duration patience) {
  const Instant began = monotonic_now();
  released_at_.reset();
  for (auto& [id, thread] : threads_) {
    if (!thread.interrupted && thread.state != State::kStopped) {
      thread.interrupted = interrupt_running(id);
    }
  }
  const auto is_free = [&](pid_t id) {
    return !has(id) || threads_.at(id).state == State::kOnlyTraced;
  };
  Status outcome;
  for (bool found_more = true; std::exchange(found_more, false);) {
    const auto take = [&](pid_t id) {
      const Status seized = has(id) ? Status() : seize(id);
      if (!seized && !has_exited(id)) {
        outcome = seized;
      }
      found_more |= static_cast<bool>(seized);
      return seized && has(id) && threads_.at(id).state == State::kOnlyTraced;
    };
    std::vector<pid_t> workers;
    const auto begin_with = [&](pid_t id) {
      if (!is_free(id)) {
        return;  // The first thread's id, after an exec.
      }
      if (is_io_worker(id)) {
        workers.push_back(id);
      } else if (take(id)) {
        begin_safe_stop(id, threads_.at(id));
      }
      keep_an_eye_on_running();
    };
    // When memory is short these can wait, since they are not taking any just now.
    std::vector<pid_t> sleepers;
    for (const pid_t id : threads_of(process_)) {
      if (id == spared || !is_free(id)) {
        continue;
      }
      if (urgency_ != StopUrgency::kPatient && thread_stat(id).value_or(TaskStat{}).state == 'S') {
        sleepers.push_back(id);
      } else {
        begin_with(id);
      }
    }
    std::ranges::for_each(sleepers, begin_with);
    await_safe_stops(began, patience);
    // These come last, when no thread can begin to give them work.
    has_busy_worker_ = false;
    for (const pid_t id : workers) {
      const WorkerState state = state_of_worker(id);
      has_busy_worker_ |= state == WorkerState::kBusy;
      if (state == WorkerState::kInNoRequest && take(id)) {
        interrupt_running(id);
        threads_.at(id).state = State::kStopping;
      }
    }
  }
  return outcome;
}

Status TracedThreads::stop_one(pid_t id, Duration patience) {
  const Instant began = monotonic_now();
  released_at_.reset();
  if (!has(id) && ::syscall(SYS_tgkill, process_, id, 0) == 0) {
    TRY(seize(id));
  }
  if (has(id) && threads_.at(id).state == State::kOnlyTraced) {
    begin_safe_stop(id, threads_.at(id));
  }
  await_safe_stops(began, patience);
  return {};
}

void TracedThreads::begin_safe_stop(pid_t id, Thread& thread) {
  thread.state = State::kStopping;
  thread.safe_stop.emplace(id);
  look_at(id, thread);
}

void TracedThreads::look_at(pid_t id, Thread& thread) {
  const SafeStop::Verdict verdict = thread.safe_stop->look(urgency_);
  thread.may_have_trap_signal |= thread.safe_stop->has_set_a_trap();
  if (verdict == SafeStop::Verdict::kInterrupt) {
    trace(PTRACE_INTERRUPT, id);
    thread.safe_stop.reset();
  } else if (verdict == SafeStop::Verdict::kGiveUp) {
    cut_call_short(id, thread);
  }
}

// One round over a thousand sleepers takes longer than a running thread needs to reach the limit.
void TracedThreads::keep_an_eye_on_running() {
  if (urgency_ == StopUrgency::kPatient || monotonic_now() < next_look_at_running_) {
    return;
  }
  for (auto& [id, thread] : threads_) {
    if (thread.safe_stop && thread.safe_stop->was_seen_running()) {
      look_at(id, thread);
    }
  }
  next_look_at_running_ = monotonic_now() + kLookAtRunningEvery;
}

void TracedThreads::await_safe_stops(Instant began, Duration patience) {
  const auto is_loose = [](const auto& entry) {
    return entry.second.safe_stop && !entry.second.safe_stop->stops_on_return();
  };
  for (int looks = 1; is_wanted_ && std::ranges::any_of(threads_, is_loose); ++looks) {
    const bool only_running_are_left = looks >= SafeStop::kLooksAtASleeper;
    if (only_running_are_left) {  // The tracer may have the processor that they are waiting for.
      std::this_thread::sleep_for(
          std::clamp<Duration>((monotonic_now() - began) / 4, kPauseWhileItRuns, 1ms));
    }
    const bool is_late = monotonic_now() - began > patience;
    for (auto next = threads_.begin(); next != threads_.end();) {
      auto& [id, thread] = *next;
      const bool is_ours = !is_loose(*next) || advance(id, thread);
      if (is_ours && only_running_are_left && is_late && is_loose(*next)) {
        cut_call_short(id, thread);
      }
      next = is_ours ? std::next(next) : threads_.erase(next);
      keep_an_eye_on_running();
    }
  }
}

void TracedThreads::cut_call_short(pid_t id, Thread& thread) {
  thread.file_was_replaced = (thread.safe_stop && thread.safe_stop->file_was_replaced()) ||
                             waits_for_room_in_replaced_file(id);
  interrupt_running(id);
  thread.state = State::kStopping;
  thread.safe_stop.reset();
}

Status TracedThreads::interrupt(pid_t id) {
  if (!has(id) && ::syscall(SYS_tgkill, process_, id, 0) == 0) {
    TRY(seize(id));
  }
  if (const auto found = threads_.find(id);
      found != threads_.end() &&
      (found->second.safe_stop || found->second.state == State::kOnlyTraced)) {
    cut_call_short(id, found->second);
  }
  return {};
}

void TracedThreads::interrupt_one(bool must) {
  const auto will_stop = [](const auto& entry) {
    return !entry.second.safe_stop && !is_io_worker(entry.first);
  };
  if (!must && std::ranges::any_of(threads_, will_stop)) {
    return;
  }
  for (const bool any_will_do : {false, must}) {
    for (auto& [id, thread] : threads_) {
      if (thread.safe_stop && (any_will_do || thread.safe_stop->call_can_be_completed())) {
        return cut_call_short(id, thread);
      }
    }
  }
}

void TracedThreads::note_no_stop_is_wanted() {
  is_wanted_ = false;
  urgency_ = StopUrgency::kPatient;
}

void TracedThreads::note_stop_is_wanted(StopUrgency urgency) {
  is_wanted_ = true;
  for (StopUrgency now = urgency_;
       now < urgency && !urgency_.compare_exchange_weak(now, urgency);) {
  }
}

// Only the tracer's exit lets go of these, and nothing makes up for a call that is cut short just
// then. While the first thread is traced, signals that the process ignores do that too. So it is
// watched for a while: if such signals are frequent, one will have come by then.
void TracedThreads::release_those_in_calls() {
  released_at_ = released_at_.value_or(monotonic_now());
  const auto is_in_call = [](const auto& entry) {
    return entry.second.safe_stop || entry.second.state == State::kOnlyTraced;
  };
  const auto sleeps = [this](const auto& entry) {
    return !is_wanted_ && sleeping_call(entry.first).has_value();
  };
  const auto first = threads_.find(process_);
  const bool is_worth_watching = first != threads_.end() && first->second.safe_stop &&
                                 first->second.safe_stop->call_can_be_completed();
  const bool is_due = cut_short_ || monotonic_now() > *released_at_ + kWatchFirstThreadFor;
  if (!std::ranges::all_of(threads_, is_in_call) ||
      !(is_due || (!is_worth_watching && std::ranges::all_of(threads_, sleeps)))) {
    return;
  }
  for (auto& [id, thread] : threads_) {
    if (is_wanted_) {
      return;  // The next stop must not wait for this.
    }
    thread.safe_stop.reset();
    // Its trap may have gone off just now.
    thread.state = is_pending_for_thread(id, SIGSTOP) ? State::kStopping : State::kOnlyTraced;
  }
  collect();
}

bool TracedThreads::all_are_released() const {
  return std::ranges::all_of(
      threads_, [](const auto& entry) { return entry.second.state == State::kOnlyTraced; });
}

}  // namespace spillway
