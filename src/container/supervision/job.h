#pragma once

#include <csignal>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "container/cgroups/cgroup.h"
#include "container/supervision/process_tree_clock.h"

namespace spillway {

// A command running in a cgroup, with our standard streams.
class Job {
 public:
  struct Outcome {
    int wait_status = 0;
    Duration cpu_time{};  // Only of processes that were waited for, unless count_all_cpu_time().
  };

  // What the command has left, in its cgroup or out of it.
  struct Remains {
    std::function<bool()> have_ended;
    std::function<std::vector<pid_t>()> processes;  // It may miss some.
  };

  // Blocks the signals that are to be passed on, so call it before starting any thread. A command
  // that cannot be run exits with 126 or 127, as in a shell. Unless `shown_limit` is zero, the
  // command reads that as its cgroup's limit. Its process exits if ours does, or destroys the
  // job, before wait().
  static Result<Job> start(const std::vector<std::string>& command, const Cgroup& cgroup,
                           uint64_t shown_limit);

  // Has the outcome's processor time include orphans, or warns that it cannot. That slows the job's
  // context switches a little, so call it only if the figure is wanted, and before wait().
  void count_all_cpu_time();

  // Lets the command begin, which until now it has not. Passes signals on until the command and
  // everything that it started have exited.
  Outcome wait(const Remains& remains) const;

 private:
  struct Signal {
    int number = 0;  // Zero if there is none to pass on.
    bool from_the_kernel = false;
  };

  Job(pid_t process, Fd handle, Fd signals, Fd go)
      : process_(process),
        handle_(std::move(handle)),
        signals_(std::move(signals)),
        go_(std::move(go)) {}

  Signal next_signal() const;
  void wait_for_orphans(const Remains& remains) const;

  pid_t process_;
  Fd handle_;
  Fd signals_;
  Fd go_;
  std::optional<ProcessTreeClock> clock_;
};

}  // namespace spillway
