#pragma once

#include <sys/types.h>

#include "container/cgroup.h"

namespace spillway::pager {

// A small process that outlives the pager just long enough to kill the container.
//
// When a userfaultfd closes, the pages that were out read as zeros. The guardian shares the pager's
// table of descriptors, so every one stays open, even that of a child forked a moment ago, until no
// process is left to read them. Destroying this object dismisses the guardian.
class Guardian {
 public:
  enum class Afterwards : uint8_t { kRemoveCgroup, kRestoreCgroup };

  // Call it before starting any thread.
  static Result<Guardian> start(const Cgroup& cgroup, Afterwards afterwards);

  Guardian(Guardian&& other) noexcept
      : process_(std::exchange(other.process_, 0)), pager_(std::move(other.pager_)) {}
  ~Guardian();

 private:
  Guardian(pid_t process, Fd pager) : process_(process), pager_(std::move(pager)) {}

  pid_t process_;
  Fd pager_;
};

}  // namespace spillway::pager
