#pragma once

#include <optional>
#include <vector>

#include "container/memory/memory_view.h"
#include "container/procfs.h"

namespace spillway {

// What a system call does to pages if it succeeds, going by its arguments.
struct LayoutCall {
  // Nothing for any other kind of call. `view` is needed to tell where the heap may have ended.
  static std::optional<LayoutCall> of(const SleepingCall& call, const MemoryView& view);

  Range discards;
  Range unmaps;
  Range may_move;
  bool moves_only_part = false;
  bool awaits_reading = false;  // Its event is queued.
};

// Asks the threads of one process which of these calls they are asleep in. A thread that waits for
// its event to be read is. It costs about 2 µs a thread. Not thread-safe.
class LayoutCalls {
 public:
  struct Answers {
    std::vector<LayoutCall> calls;
    size_t threads = 0;
    bool complete = true;  // A thread that runs does not say what call it is in.
  };

  LayoutCalls() = default;
  LayoutCalls(const LayoutCalls&) = delete;
  ~LayoutCalls();

  // `member` is any thread of the process. Each read of an event stirs all the threads that wait,
  // and until one is asleep again, its call is missed.
  Answers under_way(pid_t member, pid_t helper, const MemoryView& view);

 private:
  struct Thread {
    pid_t id;
    Fd call;  // Kept open if that can be afforded.
  };

  void list_threads();
  std::optional<SleepingCall> ask(Thread& thread);

  pid_t member_ = 0;
  bool outdated_ = false;
  Fd folder_;
  std::vector<Thread> threads_;
};

}  // namespace spillway
