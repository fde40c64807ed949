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
  // Ends every fault, and restarts every agent.
  void heal();

 private:
  void destroy(Host& host, bool by_power);
  void spoil(Host& host);

  void choose_repertoire();
  void freeze_donor();
  void pause_container();
  void isolate_container();
  void cut_one_way();
  void partition();
  void reset_connections();
  void slow_down();
  void reclaim();
  void reclaim_together();
  void change_offer();
  void drain();
  void break_donor_disks();
  void break_container_disk();
  void end_container();

  Host* awake_donor();
  Resident* running_container();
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
};

}  // namespace spillway::sim
