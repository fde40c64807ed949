#pragma once

#include <sys/types.h>

#include <vector>

namespace spillway {

// While this exists, all of this process's ordinary threads have real-time priority, if it may
// give them that: a nice value would count only within its own cgroup or session. The threads and
// processes that they start meanwhile do not inherit it.
class ProcessFavour {
 public:
  ProcessFavour();
  ProcessFavour(const ProcessFavour&) = delete;
  ~ProcessFavour();

 private:
  std::vector<pid_t> threads_;
};

}  // namespace spillway
