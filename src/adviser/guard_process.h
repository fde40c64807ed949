#pragma once

#include <vector>

#include "base/clock.h"
#include "os/file.h"

namespace spillway::adviser {

// The agent's side of adviser/guard.h. Calls must not overlap.
class GuardProcess {
 public:
  GuardProcess(const Path& agent_socket, bool lends_locally);

  // Starts the guard for these cgroups, if there are any and it does not run.
  void keep(const std::vector<Path>& containers);
  // Tells one that runs of another cgroup, which has its record by now.
  void add(const Path& container) const;

 private:
  Status start();

  const bool is_of_use_;
  const Path program_;
  const Path pid_file_;
  pid_t pid_ = 0;
  Fd socket_;
  Instant next_start_{};
};

}  // namespace spillway::adviser
