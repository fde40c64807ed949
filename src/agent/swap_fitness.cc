#include "agent/swap_fitness.h"

#include "agent/bystanders.h"
#include "agent/kubelet.h"
#include "container/cgroups/cgroup_files.h"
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
  if (!config_.swap.page_whole_host && !config_.swap.modelled &&
      !swap::folder::has(swap::folder::kOn)) {
    TRY(check_services_are_closed_to_swap());
  }
  return check_while_on();
}

Status SwapFitness::check_while_on() const {
  TRY(config_.swap.page_whole_host ? Status() : check_overcommit_is_not_strict());
  return check_hosts_own_swap();
}

Status SwapFitness::check_hosts_own_swap() const {
  if (config_.names_engine || config_.swap.page_whole_host ||
      (config_.swap.modelled && !host_has_cgroup_v2() && !config_.swap.closes_version1_cgroups())) {
    return {};
  }
  const uint32_t ours = swap::folder::read_settings().value_or(swap::Settings{.areas = 0}).areas;
  if (swap::count_areas() > ours) {
    return failure(
        "this host has swap of its own, whose users would lose it or go to donors too; "
        R"(to accept that, set `engine = "swap"` in the agent's settings)");
  }
  return {};
}

Status SwapFitness::check() const {
  TRY(check_quickly());
  TRY(config_.swap.page_whole_host ? Status() : check_no_killer_watches_swap());
  const Status allowed = check_kubelet_allows_swap();
  return !allowed && allowed.error().code == ESRCH && config_.kubelet_allows_swap ? Status()
                                                                                  : allowed;
}

}  // namespace spillway
