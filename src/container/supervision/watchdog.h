#pragma once

#include <sys/types.h>

#include "container/cgroups/cgroup.h"
#include "container/helper/fd_keep_alive.h"

namespace spillway {

// A small process that outlives the pager just long enough to kill the container.
//
// When a userfaultfd closes, the pages that were out read as zeros. The watchdog shares the pager's
// table of descriptors, so every one stays open, even that of a child forked a moment ago, until no
// process is left to read them.
//
// On cgroup v2 it also stands in for a pager that has been stopped: a container that then reaches
// memory.high is frozen until the pager runs again, or it would be OOM-killed.
//
// Destroying this object dismisses the watchdog.
class Watchdog {
 public:
  enum class Afterwards : uint8_t { kRemoveCgroup, kRestoreCgroup };

  struct Watched {
    pid_t process;
    Fd handle;
    Fd frozen;  // An eventfd, which is set while the container is frozen on this pager's account.
    Fd limit;   // A memfd with what restore_limit_to() was last told.
    Fd ring;    // The same for kill_holders_of().
  };

  // Call it before starting any thread.
  static Result<Watchdog> start(const Cgroup& cgroup, Afterwards afterwards);

  Watchdog(Watchdog&& other) noexcept
      : cgroup_(other.cgroup_),
        process_(std::exchange(other.process_, 0)),
        pager_(std::move(other.pager_)) {}
  ~Watchdog();

  // With kRestoreCgroup, the limit that the cgroup gets back should the pager die. Thread-safe.
  void restore_limit_to(uint64_t bytes) const;
  // Paged processes that have left the cgroup are known by this, and killed with the rest.
  void kill_holders_of(const FdKeepAlive& keep_alive) const;

 private:
  Watchdog(const Cgroup& cgroup, pid_t process, Watched pager)
      : cgroup_(cgroup), process_(process), pager_(std::move(pager)) {}

  const Cgroup& cgroup_;
  pid_t process_;
  Watched pager_;
};

}  // namespace spillway
