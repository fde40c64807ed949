#pragma once

#include <thread>

#include "pager/accounting/cpu_cap.h"
#include "pager/accounting/eviction_feedback.h"
#include "pager/faults/fault_plan.h"
#include "pager/faults/page_installer.h"
#include "pager/faults/pinned_handlers.h"
#include "pager/faults/read_ahead.h"

namespace spillway::pager {

// The threads that read every userfaultfd. Each serves one fault from start to finish.
class FaultServer {
 public:
  // With `demand_only`, a fault brings in its own page and no other.
  FaultServer(SpaceRegistry& spaces, const PageInPath& path, const EvictionFeedback& feedback,
              CpuCap& cpu_cap, bool demand_only);
  ~FaultServer();

 private:
  class Server;

  SpaceRegistry& spaces_;
  const PageInPath path_;
  const EvictionFeedback& feedback_;
  CpuCap& cpu_cap_;
  const bool demand_only_;
  ReadAhead read_ahead_;
  PinnedHandlers pinned_handlers_;
  std::atomic<Duration> round_trip_{};  // To fetch a page, on the quick side of lately.
  std::vector<std::thread> threads_;
};

}  // namespace spillway::pager
