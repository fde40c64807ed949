#pragma once

#include <sys/types.h>

#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "os/fd.h"

namespace spillway::swap {

// The processes that the kernel's OOM killer would choose first, if it counted their sockets too.
// They are held open, since even opening a file takes memory, and so one can be killed when the
// host has none. Thread-safe.
class OomVictims {
 public:
  // Looks at every process of the host. It also logs the kills since the last call.
  // When memory is short it can take long, so it calls `on_progress` after each.
  void choose(const std::function<void()>& on_progress);
  // Kills the one whose score is now the highest, if any has one, and frees its memory without
  // waiting for it to exit. It allocates nothing, in this process or in the kernel.
  void kill_one();

 private:
  struct Victim {
    pid_t pid = 0;
    std::string name;
    Fd process;
    Fd score;
    uint64_t score_for_sockets = 0;  // As of choose().
    bool is_killed = false;
  };

  std::mutex mutex_;  // Nothing is allocated while this is held.
  std::vector<Victim> victims_;
};

}  // namespace spillway::swap
