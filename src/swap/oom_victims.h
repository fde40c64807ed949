#pragma once

#include <sys/types.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "os/file.h"
#include "swap/shortage_policy.h"

namespace spillway::swap {

// The processes whose death would free the most of the host's memory. They are held open, since
// even opening a file takes memory, and so one can be killed when the host has none.
// One thread may choose while another kills.
class OomVictims {
 public:
  // Looks at every process of the host. It also logs the kills since the last call.
  void choose();

  // These two allocate nothing, in this process or in the kernel.

  // The memory in the sockets of those that are still alive, as of choose().
  uint64_t socket_bytes();
  // Kills one, if there is any, and frees its memory without waiting for it to exit.
  void kill(Kill whom);

 private:
  struct OpenProcess {
    std::string name;
    Path cgroup;
    uint64_t started = 0;
    bool is_the_agent = false;
    Fd pidfd;
    Fd status;
    Fd cgroup_usage;
  };

  struct Victim {
    // What a kill would free just now, by the rule's measure. Zero once it has been killed.
    int64_t held_bytes(Kill rule) const;

    pid_t pid = 0;
    pid_t thread = 0;        // One that has not ended, as the first may have.
    int64_t adjustment = 0;  // By how much its oom_score_adj exceeds the lowest, in bytes.
    uint64_t footprint = 0;  // This and the next are as of choose().
    uint64_t socket_bytes = 0;
    std::shared_ptr<const OpenProcess> process;
    Kill killed_for = Kill::kNobody;
  };

  static std::vector<Victim> survey();
  // Null if it has gone.
  std::shared_ptr<const OpenProcess> hold_open(pid_t pid, pid_t thread) const;
  Victim* pick(Kill rule);

  std::mutex mutex_;  // Nothing is allocated while this is held.
  std::vector<Victim> victims_;
};

}  // namespace spillway::swap
