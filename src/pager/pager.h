#pragma once

#include <mutex>

#include "pager/core_dumps.h"
#include "pager/eviction/evictor.h"
#include "pager/faults/fault_server.h"
#include "pager/limit/warden.h"
#include "pager/stall_monitor.h"

namespace spillway::pager {

// Keeps the processes of one cgroup under its limit by paging them to a store. Until they near the
// limit it only watches. Destroy it when they have all exited, or after let_go() has succeeded;
// at any other time that kills them.
class Pager {
 public:
  // Whether this host and these privileges will do. The error gives the remedy.
  static Status check_host();

  // From now on the pager's own threads turn the loop and call the store.
  Pager(const Cgroup& cgroup, uint64_t limit, EventLoop& loop, PageStore& store,
        StallMonitor::Listener on_stalls, Leeway leeway, Study study = {});
  ~Pager();

  // Brings every page home and leaves the processes as they were found. If they do not fit, it
  // says so and paging goes on.
  Status let_go();

  const Tally& tally() const { return services_.tally; }
  uint64_t peak_remote_bytes() { return services_.backing.slots().most_in_use() * kPageSize; }

 private:
  void engage();
  uint64_t bytes_out();
  Status bring_all_home();
  bool bring_home(const AddressSpaces::Pointer& space, PageInstaller& installer);

  Services services_;
  StallMonitor stall_monitor_;
  std::once_flag engaged_;
  std::optional<FaultServer> fault_server_;
  std::optional<Evictor> evictor_;
  std::optional<CoreDumps> core_dumps_;
  std::optional<Warden> warden_;
};

}  // namespace spillway::pager
