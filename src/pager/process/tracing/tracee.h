#pragma once

#include <sys/types.h>

#include <array>
#include <functional>
#include <span>

#include "base/result.h"
#include "pager/process/tracing/registers.h"

namespace spillway {

struct SystemCall {
  long number = 0;
  std::array<uint64_t, 6> arguments{};
};

Result<uintptr_t> find_syscall_instruction(pid_t thread);

// A thread that ptrace holds stopped, and that can be made to run system calls. If its tracer dies
// between take() and give_back(), so does its process.
class Tracee {
 public:
  // The program's seccomp filter is for its own calls. But not every host lets us suspend it.
  enum class Filter : uint8_t { kSuspended, kKept };

  // `instruction` is the address of any `syscall` in the thread's process.
  static Result<Tracee> take(pid_t thread, uintptr_t instruction,
                             Filter filter = Filter::kSuspended);

  // Takes the thread, runs `job`, and gives the thread back whether or not that has failed.
  static Status borrow(pid_t thread, Filter filter, const std::function<Status(Tracee&)>& job);

  // Fails if the stopped thread's rseq area is cold. take() and every call() would wait for it.
  static Status check_needs_no_page(pid_t thread);

  pid_t id() const { return thread_; }
  // Whether the filter really is suspended.
  bool unfiltered() const { return unfiltered_; }

  // A negative result is an error. A thread that clone() makes starts stopped, ready for take().
  Result<uint64_t> call(const SystemCall& call);
  // The thread made by the last call, as we number it.
  pid_t cloned_thread() const { return cloned_thread_; }

  // Writes even where the process itself may not.
  Status write_code(uintptr_t address, std::span<const std::byte> code) const;

  // The call in which the thread was stopped will return this, instead of being restarted.
  void set_call_result(int64_t result);
  // Leaves the thread stopped as it was found.
  Status give_back();
  // Lets a new thread go from `start`, with every signal blocked.
  Status launch(uintptr_t start);

 private:
  // Syscall user dispatch, as ptrace describes it. It would hand our calls to the program.
  struct Dispatch {
    uint64_t mode = 0;
    uint64_t selector = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  Tracee(pid_t thread, uintptr_t instruction) : thread_(thread), instruction_(instruction) {}

  Status run_to_next_call_stop();
  Status check_entry(const SystemCall& call) const;
  void leave_restartable_sequence();
  bool suspend_dispatch();
  bool resume_dispatch() const;

  pid_t thread_;
  uintptr_t instruction_;
  bool unfiltered_ = false;
  pid_t cloned_thread_ = 0;
  Registers registers_{};
  uint64_t blocked_signals_ = 0;
  Dispatch dispatch_;
};

}  // namespace spillway
