#pragma once

#include "container/cgroups/cgroup.h"
#include "pager/process/dumps/dump_hold.h"

namespace spillway {

// The kernel does not wait with a core dump for a pager that is stopped or busy. So the watchdog
// listens for dumps too, and holds the dying thread until the pager has completed the core. Either
// of them may be the first to seize it.
class DumpStandIn {
 public:
  struct Held {
    HeldDump dump;
    int released = -1;  // An eventfd in the table that both share.
  };

  static Result<DumpStandIn> create();

  // For the pager. Between begin() and end(), it must release whatever it can take.
  void begin() const;
  const Fd& fd() const { return pager_end_; }
  // Does not wait.
  std::optional<Held> take() const;
  static void release(const Held& held);
  // Releases all that has not been taken.
  void end() const;

  // For a thread of the watchdog. Nothing is held once the pager has died.
  void serve(const Cgroup& cgroup, pid_t pager, const Fd& pager_handle) const;

 private:
  DumpStandIn(Fd pager_end, Fd watchdog_end)
      : pager_end_(std::move(pager_end)), watchdog_end_(std::move(watchdog_end)) {}

  void hold(const HeldDump& dump, const Fd& pager_handle) const;

  Fd pager_end_;
  Fd watchdog_end_;
};

}  // namespace spillway
