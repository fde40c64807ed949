#pragma once

#include <map>
#include <set>

#include "adviser/adviser.h"
#include "agent/config.h"
#include "agent/swap_host.h"

namespace spillway {

// Takes the requests of `run`, `attach`, the hook and discovery. It has the host's swap turned on,
// and gives the container to the adviser.
class SwapContainers {
 public:
  using Done = adviser::Adviser::Done;

  // Sends to each of the host's swap areas.
  using TellAreas = std::function<void(const LoanGrant&)>;

  SwapContainers(EventLoop& loop, const AgentConfig& config, SwapHost& swap, LocalLoans& loans,
                 TellAreas tell_areas);

  // What a container asks for replaces what it may have been given earlier.
  void admit(const AttachRequest& request, Done done);
  // Does nothing if the cgroup has been admitted, is about to be, or has just been refused.
  void admit_if_new(const AttachRequest& request);
  bool is_admitting() const { return !being_admitted_.empty(); }
  void let_go(const Path& cgroup, Done done) { adviser_.let_go(cgroup, std::move(done)); }

  std::vector<ContainerStatus> list() const { return adviser_.containers(); }

 private:
  Result<adviser::Record> draft(AttachRequest request, const Terms& terms) const;
  Terms terms_in_force() const;
  bool is_released(const Path& cgroup) const;
  void note_loan(uint64_t id, const std::string& name, std::optional<LocalLoan> loan);
  void note_call(uint64_t id, const LoanGrant& grant);

  Clock& clock_;
  const AgentConfig& config_;
  SwapHost& swap_;
  LocalLoans& loans_;
  const TellAreas tell_areas_;
  std::set<uint64_t> called_;  // The containers whose loans are being called.
  std::multiset<Path> being_admitted_;
  std::map<Path, Instant> retry_at_;
  adviser::Adviser adviser_;
};

}  // namespace spillway
