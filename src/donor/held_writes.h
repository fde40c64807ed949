#pragma once

#include <map>
#include <vector>

#include "donor/write_behind.h"
#include "donor/write_policy.h"

namespace spillway {

// The policy of a donor that writes behind, or has no disk: it holds a write back only while too
// much is unsaved.
//
// Nothing is promised of such a write, so a reclaim need not save it, and it counts as unsaved only
// from its acknowledgement on. That is why a donor can go on receiving however far behind its disk
// is, and no read ever queues behind a write. They go in order of arrival, but a repair's first.
class HeldWrites final : public WritePolicy, private WriteBehind::Host {
 public:
  HeldWrites(Ledger& ledger, std::function<void()> on_fitness_changed)
      : ledger_(ledger),
        on_fitness_changed_(std::move(on_fitness_changed)),
        write_behind_(ledger, *this) {}

  std::optional<Outcome> submit(Writer& writer, Tenant& tenant, const Header& request,
                                std::span<const Extent> extents) override;
  void abandon(const Writer& writer) override;
  bool holds_write_to(const Slab& slab) const override;
  void wake() override { write_behind_.wake(); }
  void note_disk_read() override { write_behind_.look_soon(); }
  uint64_t strain() const override { return write_behind_.strain(); }
  void add_to(DonorStats& stats) const override { write_behind_.add_to(stats); }

 private:
  struct Write {
    Writer* writer;
    Tenant* tenant;
    Header request;
    std::vector<Extent> extents;
    Instant tell_at;
  };

  // Answers those whose turn has come, and those whose slabs are going.
  void on_budget_changed() override;
  void on_fitness_changed() override { on_fitness_changed_(); }
  std::optional<Outcome> decide(Slab* slab, std::span<const Extent> extents, bool has_turn);
  bool has_room(Instant urgent_at) const;

  Ledger& ledger_;
  std::function<void()> on_fitness_changed_;
  WriteBehind write_behind_;
  std::multimap<Instant, Write> queue_;  // By when each may use the room that is kept for repairs.
};

}  // namespace spillway
