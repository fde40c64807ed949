#pragma once

#include <sched.h>
#include <sys/types.h>

#include <functional>
#include <map>
#include <vector>

namespace spillway {

// Lets a userfaultfd's events be read though some threads flood it with faults.
//
// A thread that faults inside a system call, with a signal or a ptrace stop pending, does not sleep
// but raises its fault again and again. The kernel hands over an event only while no fault is
// queued, and takes no page while an event is. With such threads on several processors that can
// last for minutes, so this confines them to one, and undoes that when it is destroyed.
//
// It is for one stretch of reading in which no page is put in. The threads cannot leave their calls
// then, and so do not see it. Not thread-safe.
class SpinningThreads {
 public:
  // `list_processes` gives all that run in the memory, such as children of vfork.
  explicit SpinningThreads(std::function<std::vector<pid_t>()> list_processes)
      : list_processes_(std::move(list_processes)) {}
  SpinningThreads(const SpinningThreads&) = delete;
  ~SpinningThreads();

  // For each fault that is read. The thread is numbered as in its own PID namespace.
  void note_fault(pid_t inner_id);

 private:
  struct Confined {
    cpu_set_t before;
    cpu_set_t now;
  };

  void confine(pid_t thread);

  const std::function<std::vector<pid_t>()> list_processes_;
  int faults_ = 0;
  std::map<pid_t, int> repeats_;        // By inner id,
  std::map<pid_t, pid_t> outer_ids_;    // likewise,
  std::map<pid_t, Confined> confined_;  // and by outer id.
};

}  // namespace spillway
