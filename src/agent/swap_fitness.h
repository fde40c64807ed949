#pragma once

#include "agent/config.h"
#include "agent/kubelet.h"

namespace spillway {

// Whether this host may turn swap on. One that may not goes on lending, and refuses containers.
class SwapFitness {
 public:
  // The configuration must outlive this.
  explicit SwapFitness(const AgentConfig& config) : config_(config) {}

  // Makes this process fit to lend beside its own host's swap. Call it before any thread is
  // started. It fails only if the settings say `engine = "swap"`.
  Status take_privileges();

  // Then it goes on trying to turn swap on. Any other host may be meant only to lend.
  bool is_meant_to_page() const {
    return !config_.attach_scope.empty() ||
           (!config_.swap.modelled && (config_.names_engine || is_kubernetes_node()));
  }

  // Errors give remedies.
  Status check() const;
  // The same but for the kubelet and other daemons, which take a search of all processes.
  Status check_quickly() const;
  // The part of that which also holds while swap is on, since the operator can change it any time.
  Status check_while_on() const;

 private:
  Status check_hosts_own_swap() const;

  const AgentConfig& config_;
  Status privileges_;
};

}  // namespace spillway
