#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "container/procfs.h"
#include "container/thread_handle.h"
#include "pager/process/tracing/remainder.h"

namespace spillway {

// The threads of one process under ptrace. All calls must come from one thread, the tracer; when
// that exits, the kernel lets go of whatever is left.
class TracedThreads {
 public:
  explicit TracedThreads(pid_t process) : process_(process) {}

  // Once this returns, no thread but `spared` will begin another system call. Those in the middle
  // of one stop when it ends. Fails if a thread cannot be traced, as under a debugger. An
  // io_uring's workers are left alone: see ring_workers.h.
  Status interrupt_all(pid_t spared);
  // If the thread stops after an mremap(), it will fill the whole mapping before it goes on.
  void finish_filling(pid_t id);
  // Takes note of the threads that have stopped or died. Does not wait.
  void collect();
  // Clears away threads that have died. The one call that any thread may make.
  void reap_killed() const;
  // Lets go of those that have stopped. Repeat, with collect(), until empty().
  void release();
  // Ends the transfers that release() is seeing through, so that it need not wait for them.
  void cut_remainders_short();
  // For a new tracing thread, after the old one has exited: no thread is traced, or ever will be.
  void abandon();
  bool empty() const { return threads_.empty(); }
  size_t size() const { return threads_.size(); }
  bool has(pid_t id) const { return threads_.contains(id); }
  bool is_stopped(pid_t id) const { return has(id) && threads_.at(id).state == State::kStopped; }

  // Whether no thread is running, or in the middle of changing the memory's layout.
  bool quiet() const;
  // Whether no thread is running, or in the middle of an exec or of making a thread.
  bool none_can_exec() const;
  // The priority-inheriting mutexes that threads wait for, or may be just about to. One that was
  // stopped on its way to that call has the address in a register, so it gives all of those.
  std::vector<uintptr_t> possible_futex_words() const;
  // All the threads, if all have stopped.
  std::optional<std::vector<pid_t>> all_stopped() const;
  // The first thread if it has stopped; another only if `any_will_do`, or the first has exited.
  // Never one of the kernel's workers, which cannot be made to run a system call.
  std::optional<pid_t> stopped_thread(bool any_will_do) const;

 private:
  enum class State : uint8_t { kStopping, kStopped, kEnteringRemainder, kInRemainder };
  struct Thread {
    State state = State::kStopping;
    bool interrupted = true;  // By us, so its call may have a remainder.
    bool finishes_filling = false;
    bool call_is_over =
        false;  // The file of the interrupted call has been replaced, or has failed.
    std::optional<Remainder> remainder;
  };

  // The thread runs on until interrupt_seized().
  Status seize(pid_t id, bool file_was_replaced = false);
  void interrupt_seized();
  void await_crash(pid_t id, int signal);
  bool advance(pid_t id, Thread& thread);
  void note_remainder(pid_t id, Thread& thread, const Registers& stopped) const;
  bool carry_on(pid_t id, Thread& thread, Registers& stopped) const;

  pid_t process_;
  std::map<pid_t, Thread> threads_;
  std::vector<pid_t> only_seized_;
  std::vector<pid_t> workers_;  // Those that the last interrupt_all() left alone.
  std::set<pid_t> crashed_;     // Unless an exec or a new handler came first.
  std::atomic<pid_t> being_seized_ = 0;
  bool cut_short_ = false;
  bool abandoned_ = false;
};

// Lets one thread of a process that SIGSTOP has halted run until `done` says so.
void run_despite_stop(const ThreadHandle& thread, const std::function<bool()>& done);

// Runs `job` as the tracer of one thread that blocks all signals, while that is stopped.
Status with_thread_stopped(const ThreadHandle& thread, const std::function<Status()>& job);

}  // namespace spillway
