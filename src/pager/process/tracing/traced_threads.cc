#include "pager/process/tracing/traced_threads.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "container/procfs.h"
#include "container/ptrace_calls.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/tracing/interrupted_call.h"
#include "pager/process/tracing/record_gaps.h"
#include "pager/process/tracing/replaced_file.h"
#include "pager/process/tracing/ring_workers.h"

namespace spillway {
namespace {

constexpr Duration kTimeToCrash = 1s;

// A look at a thread takes longer than interrupting it, and the throttle's stops race the process.
constexpr size_t kMostThreadsToLookAt = 128;
constexpr size_t kMostThreadsToTraceFirst = 32;

bool may_change_layout(long call) {
  constexpr std::array kCalls = {SYS_mmap,           SYS_munmap,  SYS_mremap, SYS_mprotect,
                                 SYS_pkey_mprotect,  SYS_madvise, SYS_brk,    SYS_shmat,
                                 SYS_clone,          SYS_clone3,  SYS_fork,   SYS_vfork,
                                 SYS_process_madvise};
  return std::ranges::find(kCalls, call) != kCalls.end();
}

// Through any ABI. A thread that clone() makes is not stopped, so it could call exec.
bool may_lead_to_exec(long call) {
  constexpr std::array kNative = {SYS_execve, SYS_execveat, SYS_clone, SYS_clone3};
  constexpr std::array kOnX32OrI386 = {520, 545, 11, 358, 120};
  const int number = static_cast<int>(call) & ~__X32_SYSCALL_BIT;
  return std::ranges::count(kNative, number) + std::ranges::count(kOnX32OrI386, number) > 0;
}

bool sleeps_outside(bool (*is_awaited)(long call), pid_t id) {
  const auto call = sleeping_call(id);
  return call && !is_awaited(call->number);
}

// Its word holds a thread's id or none, and comes first, or under musl second.
bool may_be_mutex(pid_t thread, uintptr_t address) {
  constexpr uint32_t kHighestId = 1 << 22;
  std::array<uint32_t, 2> words{};
  (void)peek_memory(thread, address, std::as_writable_bytes(std::span(words)));
  return std::ranges::any_of(words,
                             [](uint32_t word) { return (word & FUTEX_TID_MASK) <= kHighestId; });
}

bool has_children(pid_t id) {
  return !read_file(proc_path(id, fmt::format("task/{}/children", id))).value_or("").empty();
}

}  // namespace

Status TracedThreads::interrupt_all(pid_t spared) {
  for (auto& [id, thread] : threads_) {
    if (!thread.interrupted && thread.state != State::kStopped) {
      thread.interrupted = interrupt_running(id);
    }
  }
  Status outcome;
  for (bool found_more = true; std::exchange(found_more, false);) {
    const auto take = [&](pid_t id, bool file_was_replaced) {
      if (const Status seized = seize(id, file_was_replaced)) {
        found_more = true;
      } else if (!has_exited(id)) {
        outcome = seized;
      }
    };
    // These come last, when no other thread can begin to replace their files.
    std::vector<pid_t> writers;
    std::vector<pid_t> others;
    workers_.clear();
    const std::vector<pid_t> all = threads_of(process_);
    const bool looks = all.size() <= kMostThreadsToLookAt;
    for (const pid_t id : all) {
      if (id == spared || has(id)) {
        continue;
      }
      if (is_ring_worker(id)) {
        workers_.push_back(id);
      } else if (looks && may_wait_for_room(id)) {
        writers.push_back(id);
      } else if (all.size() <= kMostThreadsToTraceFirst) {
        others.push_back(id);
      } else {
        take(id, false);
        interrupt_seized();
      }
    }
    // A signal that the process ignores is not dropped if it is meant for a traced thread, and
    // wakes another if that one has stopped. So none is stopped until all are traced.
    for (const pid_t id : others) {
      take(id, false);
    }
    interrupt_seized();
    for (const pid_t id : writers) {
      take(id, waits_for_room_in_replaced_file(id));
      interrupt_seized();
    }
  }
  return outcome;
}

void TracedThreads::finish_filling(pid_t id) {
  if (has(id)) {
    threads_[id].finishes_filling = true;
  }
}

void TracedThreads::abandon() {
  threads_.clear();
  workers_.clear();
  abandoned_ = true;
}

// Whoever completes its core must trace it, and may have to while the pager stands still. So it is
// not seized again, and the stop does not end before the next could see that it is dying.
void TracedThreads::await_crash(pid_t id, int signal) {
  const auto has_crashed = [&] {
    const auto stat = thread_stat(id);
    return !stat || stat->is_dying() || stat->exited();
  };
  for (const Instant deadline = monotonic_now() + kTimeToCrash;
       !has_crashed() && is_crashed_by(process_, signal) && monotonic_now() < deadline;) {
    std::this_thread::sleep_for(50us);
  }
  crashed_.insert(id);
}

Status TracedThreads::seize(pid_t id, bool file_was_replaced) {
  if (abandoned_ || (crashed_.contains(id) && thread_stat(id).value_or(TaskStat{}).is_dying())) {
    return Error{ESRCH, "it is dumping core"};
  }
  being_seized_ = id;
  const Status seized =
      trace(PTRACE_SEIZE, id, 0, kStopOptions) ? Status() : errno_failure("trace thread {}", id);
  // The first thread's id is ours already if one of our threads has called exec.
  const bool is_ours = (seized || (id == process_ && !has_exited(id))) && is_our_tracee(id);
  being_seized_ = 0;
  if (is_ours) {
    threads_[id] = {.call_is_over = file_was_replaced};
    only_seized_.push_back(id);
  } else if (seized) {
    // Nobody else can have reaped it, so it has lost its id in an exec, which may never be
    // reported. What was known of the first thread must not be applied to the new program.
    trace(PTRACE_INTERRUPT, process_);
    threads_[process_] = {};
  }
  return is_ours ? Status() : seized;
}

// One that has exited or called exec since it was seized will report that.
void TracedThreads::interrupt_seized() {
  std::ranges::for_each(std::exchange(only_seized_, {}), interrupt_running);
}

// Returns whether the thread is still ours.
bool TracedThreads::advance(pid_t id, Thread& thread) {
  const Stop stop = poll_stop(id);
  if (stop.kind == Stop::kNone) {
    return id != process_ || thread.state == State::kStopped || !has_exited(id);
  }
  if (stop.kind == Stop::kGone) {
    return false;
  }
  if (stop.kind == Stop::kExec) {  // What was known is of another program, or another thread.
    thread = {};
    trace(PTRACE_INTERRUPT, id);
    trace(PTRACE_CONT, id);
    return true;
  }
  if (thread.state == State::kEnteringRemainder && stop.kind == Stop::kSystemCall) {
    thread.state = State::kInRemainder;
    thread.remainder->enter_step();
    if (thread.interrupted) {
      trace(PTRACE_INTERRUPT, id);  // Any stop uses up an interrupt.
    }
    trace(PTRACE_SYSCALL, id);
    return true;
  }
  if (Registers now{}; thread.state == State::kInRemainder && trace(PTRACE_GETREGS, id, 0, &now)) {
    thread.remainder->end_step(call_result(now), thread.interrupted);
  }
  if (thread.state == State::kEnteringRemainder || thread.state == State::kInRemainder) {
    trace(PTRACE_SETREGS, id, 0, &thread.remainder->outcome());
  }
  // A signal that it ignores would not have reached it had it not been traced. Any other would have
  // ended the call.
  if (thread.remainder && stop.kind == Stop::kSignal && !ignores_signal(id, stop.signal)) {
    thread.remainder->abandon();
  }
  if (stop.kind == Stop::kSignal && is_crashed_by(process_, stop.signal) &&
      trace(PTRACE_DETACH, id, 0, static_cast<long>(stop.signal))) {
    await_crash(id, stop.signal);
    return false;
  }
  if (stop.kind == Stop::kSignal) {
    trace(PTRACE_INTERRUPT, id);
    trace(PTRACE_CONT, id, 0, static_cast<long>(stop.signal));
    thread.state = State::kStopping;
  } else {
    thread.state = State::kStopped;
    if (Registers now{}; trace(PTRACE_GETREGS, id, 0, &now) &&
                         !(thread.remainder && thread.remainder->belongs_to(now)) &&
                         thread.interrupted && !thread.call_is_over) {
      thread.call_is_over = !take_interruption_from_socket(id, now);
      close_gaps_between_records(id, now);
    }
  }
  return true;
}

void TracedThreads::collect() {
  for (auto next = threads_.begin(); next != threads_.end();) {
    next = advance(next->first, next->second) ? std::next(next) : threads_.erase(next);
  }
}

void TracedThreads::reap_killed() const {
  for (const pid_t id : threads_of(process_)) {
    if (siginfo_t info{}; id != process_ && has_exited(id) && id != being_seized_) {
      ::waitid(P_PID, id, &info, WEXITED | WNOHANG | __WALL);
    }
  }
}

void TracedThreads::note_remainder(pid_t id, Thread& thread, const Registers& stopped) const {
  if (std::exchange(thread.finishes_filling, false)) {
    thread.remainder = Remainder::of_filling(id, stopped);
  } else if (!thread.remainder || !thread.remainder->belongs_to(stopped)) {
    const bool may_go_on = thread.interrupted && !thread.call_is_over;
    thread.remainder = may_go_on ? Remainder::of(id, stopped) : std::nullopt;
  }
}

// Starts the next step of the call that the thread was stopped in, if there is one.
bool TracedThreads::carry_on(pid_t id, Thread& thread, Registers& stopped) const {
  if (!thread.remainder || (cut_short_ && !thread.interrupted)) {
    return false;
  }
  const std::optional<Registers> step = thread.remainder->begin_step();
  stopped = step.value_or(thread.remainder->outcome());
  trace(PTRACE_SETREGS, id, 0, &stopped);
  if (step) {
    thread.state = State::kEnteringRemainder;
    thread.interrupted = false;
    trace(PTRACE_SYSCALL, id);
  }
  return step.has_value();
}

void TracedThreads::release() {
  // Each remainder notes its file before any thread runs that could replace it.
  std::map<pid_t, Registers> stopped;
  for (auto& [id, thread] : threads_) {
    if (Registers now{}; thread.state == State::kStopped && trace(PTRACE_GETREGS, id, 0, &now)) {
      note_remainder(id, thread, now);
      stopped.emplace(id, now);
    } else if (thread.state == State::kStopped) {
      thread.state = State::kStopping;  // Killed.
    }
  }
  std::vector<pid_t> ready;
  for (auto& [id, registers] : stopped) {
    Thread& thread = threads_.at(id);
    if ((thread.remainder && thread.remainder->is_writing() && !cut_short_) ||
        carry_on(id, thread, registers)) {
      continue;
    }
    if (restart_if_interrupted(id, registers) ||
        ((thread.call_is_over || thread.remainder) && make_count_final(registers))) {
      trace(PTRACE_SETREGS, id, 0, &registers);
    }
    ready.push_back(id);
  }
  // An ignored signal for a thread that is still stopped would wake one that has been let go. Such
  // signals are meant for the first thread, or for one that has children.
  if (ready.size() > 1 && ready.size() <= kMostThreadsToLookAt) {
    std::stable_partition(ready.begin(), ready.end(),
                          [&](pid_t id) { return id == process_ || has_children(id); });
  }
  for (const pid_t id : ready) {
    if (trace(PTRACE_DETACH, id)) {
      threads_.erase(id);
    }
  }
}

void TracedThreads::cut_remainders_short() {
  cut_short_ = true;
  for (const auto& [id, thread] : threads_) {
    if (thread.state == State::kInRemainder) {
      trace(PTRACE_INTERRUPT, id);
    }
  }
}

bool TracedThreads::quiet() const {
  const auto is_quiet = [](const auto& entry) {
    return entry.second.state == State::kStopped || sleeps_outside(may_change_layout, entry.first);
  };
  return std::ranges::all_of(threads_, is_quiet) &&
         std::ranges::all_of(workers_, worker_sleeps_outside_layout_change);
}

bool TracedThreads::none_can_exec() const {
  return std::ranges::all_of(threads_, [](const auto& entry) {
    return entry.second.state == State::kStopped || sleeps_outside(may_lead_to_exec, entry.first) ||
           is_wait_for_vfork_child(wait_channel(entry.first));
  });
}

std::vector<uintptr_t> TracedThreads::possible_futex_words() const {
  std::vector<uintptr_t> words;
  for (const auto& [id, thread] : threads_) {
    Registers at{};
    SleepingCall call;
    if (!trace(PTRACE_GETREGS, id, 0, &at)) {
      call = sleeping_call(id).value_or(SleepingCall());
    } else if (in_system_call(at)) {
      call = {call_number(at), {at.rdi, at.rsi, at.rdx, at.r10, at.r8}, at.rsp};
    } else {
      call.stack = at.rsp;
      const std::array values{at.rax, at.rbx, at.rcx, at.rdx, at.rsi, at.rdi, at.rbp, at.r8,
                              at.r9,  at.r10, at.r11, at.r12, at.r13, at.r14, at.r15};
      std::ranges::copy_if(values, std::back_inserter(words), std::bind_front(may_be_mutex, id));
    }
    if (const auto awaited = mutex_awaited_by(call.number, call.arguments)) {
      words.push_back(*awaited);
    } else if (const auto later = mutex_awaited_after_handler(id, call.stack)) {
      words.push_back(*later);
    }
  }
  return words;
}

std::optional<std::vector<pid_t>> TracedThreads::all_stopped() const {
  std::vector<pid_t> stopped;
  for (const auto& [id, thread] : threads_) {
    if (thread.state != State::kStopped) {
      return std::nullopt;
    }
    stopped.push_back(id);
  }
  return stopped;
}

std::optional<pid_t> TracedThreads::stopped_thread(bool any_will_do) const {
  if (const auto first = threads_.find(process_); first != threads_.end()) {
    if (first->second.state == State::kStopped) {
      return process_;
    }
    if (!any_will_do) {
      return std::nullopt;
    }
  }
  for (const auto& [id, thread] : threads_) {
    if (thread.state == State::kStopped && !thread_stat(id).value_or(TaskStat{}).is_worker()) {
      return id;
    }
  }
  return std::nullopt;
}

}  // namespace spillway
