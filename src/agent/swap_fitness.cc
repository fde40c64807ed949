#include "agent/swap_fitness.h"

#include "agent/kubelet.h"
#include "os/swap_safety.h"
#include "swap/folder.h"
#include "swap/kernel_swap.h"

namespace spillway {

// Two hosts that lend to each other would wait for ever if either swapped out a slab, or waited for
// its own swap before it took in the other's pages.
Status SwapFitness::take_privileges() {
  privileges_ = lock_all_memory();
  if (privileges_ && !config_.swap.modelled) {
    privileges_ = never_wait_for_swap();
  }
  return config_.names_engine ? privileges_ : Status();
}

Status SwapFitness::check_quickly() const {
  TRY(privileges_);
  return check_hosts_own_swap();
}

Status SwapFitness::check_hosts_own_swap() const {
  if (config_.names_engine || !config_.swap.is_fenced()) {
    return {};
  }
  const uint32_t ours = swap::folder::read_settings().value_or(swap::Settings{.areas = 0}).areas;
  if (swap::count_areas() > ours) {
    return failure(
        "this host has swap of its own, which all but the paged containers would lose the use of; "
        R"(to accept that, set `engine = "swap"` in the agent's settings)");
  }
  return {};
}

Status SwapFitness::check() const {
  TRY(check_quickly());
  const Status allowed = check_kubelet_allows_swap();
  return !allowed && allowed.error().code == ESRCH && config_.kubelet_allows_swap ? Status()
                                                                                  : allowed;
}

}  // namespace spillway
