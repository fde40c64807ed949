#pragma once

#include "policy/eviction/cgroup_regions.h"
#include "policy/eviction/fault_pattern.h"
#include "policy/eviction/headroom.h"
#include "policy/eviction/join_gate.h"
#include "policy/eviction/pending_advice.h"
#include "policy/eviction/written_pages.h"
#include "policy/pressure.h"

namespace spillway::policy {

// What all of a host's containers share.
struct EvictionTools {
  PageTables tables;
  Frames frames;
  AdviceQueue& page_outs;
  AdviceQueue& upkeep;  // Clearing and splitting, which must not wait behind page-outs.
  JoinGate join_gate{upkeep};
};

// Keeps room ready under one container's limit: it reads the cgroup, lets the planner look, and
// passes its advice on. No call waits for swap. Calls belong to the thread that made the tools.
class ContainerEvictor {
 public:
  ContainerEvictor(Cgroup cgroup, EvictionTools& tools);
  ContainerEvictor(const ContainerEvictor&) = delete;
  // Logs what it has sent out, if anything.
  ~ContainerEvictor();

  // Gives the time at which to call it again.
  Instant step(const Pressure& pressure, Instant now);
  bool is_removed() const { return cgroup_.removed(); }

 private:
  // Bytes that it has advised to leave.
  struct Sent {
    uint64_t huge = 0;
    uint64_t clean = 0;
    uint64_t small = 0;

    uint64_t all() const { return huge + clean + small; }
  };

  void collect_outcomes(Instant now);
  void read_counters(Instant now);
  uint64_t find_free_bytes(const Pressure& pressure, uint64_t usage, Instant now);
  bool is_pressed(Instant now) const;
  uint64_t lasting_bytes() const;
  void make_room(uint64_t lacking, Planner::Mood mood, Instant now);
  void look(Planner::Mood mood, Instant now);
  Instant next_look(uint64_t limit, Instant now) const;

  const Cgroup cgroup_;
  JoinGate& join_gate_;
  const std::shared_ptr<SoftLimit> soft_limit_;
  CgroupRegions regions_;
  Planner planner_{regions_};
  Headroom headroom_;
  FaultPattern faults_;
  WrittenPages written_;
  PendingAdvice page_outs_;
  PendingAdvice upkeep_;
  MemoryBreakdown parts_;
  Sent sent_;
  uint64_t peak_ = 0;
  uint64_t taken_by_kernel_ = 0;  // When the present pass began.
  Instant counters_read_at_{};
  Instant grew_at_{};
  Instant pressed_at_{};
  Instant pass_began_at_{};
  Instant rest_until_{};
};

}  // namespace spillway::policy
