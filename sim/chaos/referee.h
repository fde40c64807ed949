#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>

#include "sim/cluster/cluster.h"

namespace spillway::sim {

// Knows the fault model (docs/fault-model.md), is told of every fault, and says which promise was
// broken first. It judges by what containers got back and by what hosts' memory and disks hold.
class Referee {
 public:
  explicit Referee(Cluster& cluster) : cluster_(cluster), hosts_(cluster.hosts().size()) {}

  // The donor has lost all it held.
  void note_destroyed(const Host& host);
  // Its agent is about to restart beside its memory. With another disk it loses what is parked.
  void note_restarted(const Host& host, bool on_another_disk);
  // The donor holds wrong bytes, which nobody may notice until they are read.
  void note_lying(const Host& host);
  // From now on the host is frozen, unreachable or cannot park, until note_healed().
  void note_trouble(const Host& host) { hosts_[host.index].calm_since = Instant::max(); }
  void note_frozen(const Host& host) { hosts_[host.index].thawed_at = Instant::max(); }
  void note_thawed(const Host& host) { hosts_[host.index].thawed_at = now(); }
  // It grants no slab, whatever it offers, until note_healed().
  void note_unusable(const Host& host) { unusable_ = &host; }
  void note_paused(const Resident& container);
  void note_launched() { excuse_the_unprotected(); }
  void note_healed();
  // Every volume is whole again, so earlier faults no longer count.
  void note_recovered();

  // Starts a reclaim, and times it.
  void reclaim(Host& host, uint64_t bytes);

  // Whether the faults have gone beyond what its protection promises to survive.
  bool may_lose_pages(const Resident& container) const;
  // Whether the other hosts' racks are enough for no rack to hold more than it can spare.
  bool has_enough_racks(const Resident& container) const;
  // Whether none of its pages is degraded, but for crowded ones for which no other rack has room.
  bool is_as_whole_as_can_be(const Resident& container) const;
  // Whether a donor has spoilt slabs while it had some of this container's.
  bool was_lied_to(const Resident& container) const { return lied_to_.contains(&container); }

  // What must hold at every moment.
  void check();
  // What must hold once the cluster has been calm for a while: donors hold what volumes lease.
  void check_accounts();
  bool leases_agree() const;
  // A lease that is on its way counts as one that is not held.
  bool are_all_leases_held() const;
  void demand(bool holds, std::string_view promise, std::string_view complaint);

  const std::optional<std::string>& violation() const { return violation_; }
  const ReclaimReport& reclaimed() const { return reclaimed_; }

 private:
  struct HostState {
    Instant calm_since{};
    Instant thawed_at{};
    std::optional<uint64_t> late_target;  // Of a reclaim whose memory is not all back yet.
    Instant late_since{};
    bool has_restarted = false;         // Beside its memory.
    bool is_late_for_its_disk = false;  // Or else only because it was frozen.
  };
  struct Reclaim {
    Host& host;
    Instant start;
    uint64_t target;
    bool may_be_late = false;
    bool follows_restart = false;  // Which has left more unsaved than the limit allows.
  };

  void finish(const Reclaim& reclaim, const ReclaimReport& report);
  void check_deadline(const Reclaim& reclaim);
  void check_overdue_memory(const Host& host);
  void check_pages(const Resident& container);
  void check_racks(const Resident& container);
  void check_spread(const Resident& container, const VolumeStats& stats);
  size_t count_racks_for(const Resident& container) const;
  bool is_crowded(const StripePlacement& stripe) const;
  bool has_room_to_spread(const Resident& container, const StripePlacement& stripe) const;
  void check_leases(const Host& host);
  void excuse_the_unprotected();
  uint64_t held_for(const Resident& container) const;
  bool survives_harm(const Resident& container) const;
  Instant now() const { return cluster_.world().now(); }

  Cluster& cluster_;
  std::vector<HostState> hosts_;
  std::list<Reclaim> reclaims_;
  ReclaimReport reclaimed_;

  std::set<const Host*> harmed_;  // The losses since the last recovery.
  std::set<const Host*> lying_;
  const Host* unusable_ = nullptr;
  std::set<const Resident*> lied_to_;
  std::set<const Resident*> excused_;
  std::map<const Resident*, uint64_t> forgiven_pages_;
  std::map<const Resident*, Instant> paused_at_;
  std::optional<std::string> violation_;
};

}  // namespace spillway::sim
