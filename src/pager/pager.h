#pragma once

#include <mutex>

#include "pager/dumps/core_dumps.h"
#include "pager/eviction/evictor.h"
#include "pager/faults/early_faults.h"
#include "pager/faults/fault_server.h"
#include "pager/limit/descriptor_budget.h"
#include "pager/limit/size_monitor.h"
#include "pager/options.h"
#include "pager/process/watchdog/watchdog.h"
#include "pager/referrals.h"
#include "pager/stall_monitor.h"

namespace spillway::pager {

// Keeps the processes of one cgroup under its limit by paging them to a store. Until they near the
// limit it only reads the cgroup's counters. Destroy it once container_has_ended(), or after
// let_go() has succeeded. At any other time, that tries to let go, and kills them if it cannot.
class Pager {
 public:
  // Whether this host and these privileges will do. The error gives the remedy.
  static Status check_host();

  // From now on the pager's own threads turn the loop and call the store.
  Pager(const Cgroup& cgroup, const Watchdog& watchdog, uint64_t limit, SizeOptions size, Cpus cpus,
        EventLoop& loop, PageStore& store, StallMonitor::Listener on_stalls, UnsafeOptions unsafe,
        Fd listener, DebugOptions debug = {});
  ~Pager();

  // Whether the cgroup is empty, and no process that has left it needs the pager still.
  bool container_has_ended() const { return cgroup_.is_empty() && spaces_.have_all_ended(); }
  // Those of both kinds.
  std::vector<pid_t> processes() const;

  // Pages everything in and leaves the processes as they were found. If they do not fit, it says so
  // and paging goes on.
  Status let_go();

  const Counters& counters() const { return counters_; }
  const ContainerSize& size() const { return size_; }
  const CpuCap& cpu_cap() const { return cpu_cap_; }
  uint64_t peak_remote_bytes() { return backing_.slots().most_in_use() * kPageSize; }

 private:
  void engage();
  std::unique_lock<std::shared_timed_mutex> pause_eviction();
  void remove_helper(pid_t process);
  uint64_t bytes_out();
  Status page_in_everything();
  Status await_configured_limit();
  bool page_in(const SpaceRegistry::Pointer& space, PageInstaller& installer);

  PageInPath page_in_path() {
    return {budget_, backing_, counters_, last_faults_, trace_, shared_};
  }

  const Cgroup& cgroup_;
  const DumpStandIn& dump_stand_in_;
  const UnsafeOptions unsafe_;
  const bool demand_only_;
  Trace trace_;
  Counters counters_;
  LastFaults last_faults_;
  EvictionFeedback feedback_;
  ContainerSize size_;
  CpuCap cpu_cap_;
  MemoryBudget budget_;
  BackingStore backing_;
  Tracer tracer_;
  SharedObjects shared_;
  EarlyFaults early_faults_{page_in_path()};
  SpaceRegistry spaces_;
  CoreBan core_ban_;
  ExitPages exit_pages_;
  Splices splices_{shared_};
  AttachGate attach_gate_;
  std::optional<Twins> twins_;

  bool has_let_go_ = false;

  // The parts that have threads.
  DescriptorBudget descriptors_{spaces_};
  std::optional<Referrals> referrals_;
  StallMonitor stall_monitor_;
  std::once_flag engaged_;
  std::optional<FaultServer> fault_server_;
  std::optional<Evictor> evictor_;
  std::optional<CoreDumps> core_dumps_;
  std::optional<LimitMonitor> limit_monitor_;
  std::optional<SizeMonitor> size_monitor_;  // Only with a total or a lender.
};

}  // namespace spillway::pager
