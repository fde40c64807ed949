#pragma once

#include <map>
#include <set>

#include "agent/config.h"
#include "agent/swap_host.h"
#include "monitor/monitor.h"

namespace spillway {

// Takes the requests of `run`, `attach` and container runtimes. It has the host's swap turned on,
// and gives the container to the monitor.
class SwapContainers {
 public:
  using Done = monitor::Monitor::Done;

  // Sends to each of the host's swap areas.
  using TellAreas = std::function<void(const LoanGrant&)>;

  SwapContainers(EventLoop& loop, const AgentConfig& config, SwapHost& swap, LocalLoans& loans,
                 TellAreas tell_areas);

  // What a container asks for replaces what it may have been given earlier.
  void admit(const AttachRequest& request, Done done);
  void let_go(const Path& cgroup, Done done) { monitor_.let_go(cgroup, std::move(done)); }

  std::vector<ContainerStatus> list() const { return monitor_.containers(); }

 private:
  Terms terms_in_force() const;
  void note_loan(uint64_t id, const std::string& name, std::optional<LocalLoan> loan);
  void note_call(uint64_t id, const LoanGrant& grant);

  const AgentConfig& config_;
  SwapHost& swap_;
  LocalLoans& loans_;
  const TellAreas tell_areas_;
  std::set<uint64_t> called_;  // The containers whose loans are being called.
  monitor::Monitor monitor_;
};

}  // namespace spillway
