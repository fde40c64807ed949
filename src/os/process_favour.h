#pragma once

#include <sys/types.h>

#include <utility>
#include <vector>

namespace spillway {

// While this exists, all of this process's ordinary threads have the lowest nice value, if it may
// give them that. The threads and processes that they start meanwhile do not inherit it.
class ProcessFavour {
 public:
  ProcessFavour();
  ProcessFavour(const ProcessFavour&) = delete;
  ~ProcessFavour();

 private:
  std::vector<std::pair<pid_t, int>> nice_before_;  // By thread.
};

}  // namespace spillway
