#pragma once

#include <map>

#include "sim/chaos/referee.h"

namespace spillway::sim {

// Strikes a cluster with faults drawn from the world's seed, and tells the referee of each.
class Nemesis {
 public:
  Nemesis(Cluster& cluster, Referee& referee);

  // Makes one donor, or one rack's, lose what it holds.
  void destroy();
  // Does something that may cost time, but by itself never a page.
  void disturb();
  // Kills some agents and starts them again beside their memory, each on its own disk, on an old
  // copy of that, or on an empty one.
  void restart_agents();
  uint64_t restarts_on_another_disk() const { return restarts_on_another_disk_; }
  // Kills one container's process and revives its volume, which must be revivable.
  void kill_and_revive();
  // Ends every fault, and restarts every agent.
  void heal();
  // Has one donor welcome its callers and hang up on them, until the next heal().
  void break_link();
  // Must see everything that is sent.
  void tamper(const Machine& from, const Machine& to, MutableBytes bytes);

 private:
  void destroy(Host& host, bool by_power);
  void spoil(Host& host);
  void restart_agent(Host& host);

  void choose_repertoire();
  void freeze_donor();
  void pause_container();
  void isolate_container();
  void cut_one_way();
  void partition();
  void reset_connections();
  void keep_resetting();
  void reset_again(Machine& machine, Duration interval);
  void reject();
  void flip_bits();
  void stall_briefly();
  void slow_down();
  void reclaim();
  void reclaim_together();
  void corner_a_donor();
  void change_offer();
  void drain();
  void break_donor_disks();
  void break_container_disk();
  void end_container();

  Host* awake_donor();
  Resident* running_container();
  Machine& random_machine();
  void reclaim_from(Host& host);
  void cut(Resident& container, Host& host, bool outbound, bool inbound);
  void break_disk(SimulatedDisk& disk);

  Cluster& cluster_;
  Referee& referee_;
  World& world_;
  SeededRandom& random_;
  uint64_t slab_size_;
  std::vector<void (Nemesis::*)()> repertoire_;
  std::map<const Host*, Duration> slowness_;
  std::map<const Machine*, double> flip_chances_;  // For each send, to or from it.
  const Machine* hangs_up_ = nullptr;
  unsigned heals_ = 0;
  std::map<const Host*, std::vector<SimulatedDisk::Left>> backups_;
  uint64_t restarts_on_another_disk_ = 0;
};

}  // namespace spillway::sim
