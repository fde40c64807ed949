#pragma once

#include <deque>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "pager/accounting/counters.h"
#include "pager/dumps/core_ban.h"
#include "pager/dumps/cores_in_memory.h"
#include "pager/pages/backing_store.h"
#include "pager/process/dumps/dump_notices.h"
#include "pager/process/watchdog/dump_stand_in.h"
#include "pager/shared/shared_objects.h"

namespace spillway::pager {

// A core dump does not wait for a pager, and writes evicted pages as zeros. This puts them into the
// file before the process's parent learns that it has died. Where it knows that it could not do so,
// it bans the dump. A dump that is neither completed nor banned bears the warning of
// core_warning.h, and is logged.
class CoreDumps {
 public:
  CoreDumps(const Cgroup& cgroup, const DumpStandIn& stand_in, Tracer& tracer,
            const SpaceRegistry& spaces, SharedObjects& shared, BackingStore& backing,
            MemoryBudget& budget, CoreBan& core_ban, const Counters& counters, bool partial_cores,
            bool has_total);
  // Finishes with the dumps that have begun, and lifts the ban.
  ~CoreDumps();

 private:
  void listen();
  void review_ban();
  void consider(const DumpNotices::Notice& notice);
  void start_repair(std::function<void()> repair);
  bool seize(pid_t thread, pid_t process);
  void complete(const HeldDump& dump);
  bool forget(pid_t thread);

  const Cgroup& cgroup_;
  const DumpStandIn& stand_in_;
  Tracer& tracer_;
  const SpaceRegistry& spaces_;
  SharedObjects& shared_;
  BackingStore& backing_;
  CoresInMemory in_memory_;
  CoreBan& core_ban_;
  const Counters& counters_;
  const bool partial_cores_;
  const Result<DumpNotices> notices_;
  Fd closed_;
  std::list<std::future<void>> repairs_;
  std::mutex mutex_;
  std::deque<pid_t> unheld_;  // The latest threads that were about to dump, and have not been held.
  std::thread thread_;
};

}  // namespace spillway::pager
