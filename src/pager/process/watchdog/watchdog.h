#pragma once

#include <sys/types.h>

#include "pager/process/watchdog/dump_stand_in.h"
#include "pager/process/watchdog/limit_gate.h"
#include "pager/process/watchdog/pager_record.h"

namespace spillway {

// A small process that outlives the pager just long enough to kill the container.
//
// When a userfaultfd closes, the pages that were out read as zeros. The watchdog shares the pager's
// table of descriptors, so every one stays open, even that of a child forked a moment ago, until no
// process is left to read them.
//
// Until then it does what must be done even while the pager is stopped: see StandIn, DumpStandIn
// and LimitGate.
//
// Destroying this object dismisses the watchdog.
class Watchdog {
 public:
  using Afterwards = PagerRecord::Afterwards;

  struct Options {
    Afterwards afterwards;
    Path agent_socket;
    bool may_take_loans = false;
  };

  // Call it before starting any thread.
  static Result<std::unique_ptr<Watchdog>> start(const Cgroup& cgroup, const Options& options);
  ~Watchdog();

  const PagerRecord& record() const { return record_; }
  bool has_died() const;
  void resume_if_stopped() const;
  const DumpStandIn& dump_stand_in() const { return dump_stand_in_; }
  // Null if there are no loans.
  const LimitGate* limit_gate() const { return gate_ ? &*gate_ : nullptr; }

 private:
  Watchdog(const Cgroup& cgroup, PagerRecord record, Fd pager_handle, DumpStandIn dump_stand_in)
      : cgroup_(cgroup),
        record_(std::move(record)),
        pager_handle_(std::move(pager_handle)),
        dump_stand_in_(std::move(dump_stand_in)) {}

  [[noreturn]] void guard(pid_t pager) const;

  const Cgroup& cgroup_;
  const PagerRecord record_;
  const Fd pager_handle_;
  const DumpStandIn dump_stand_in_;
  std::optional<LimitGate> gate_;
  pid_t process_ = 0;
};

}  // namespace spillway
