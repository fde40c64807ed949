#pragma once

#include <list>
#include <map>
#include <vector>

#include "donor/disk_probe.h"
#include "donor/write_policy.h"

namespace spillway {

// Acknowledges a write when the disk has it. So every slab can be parked at any moment without
// the disk's help, and a reclaim never has to choose between its deadline and a page.
//
// Writes go to the disk in order of arrival, but a repair's first, and those that wait for one slab
// together. A disk that fails a write, or ends none for some seconds, is unfit: the donor refuses
// writes, grants nothing and asks its volumes to leave, until the disk works again.
class WriteThrough final : public WritePolicy {
 public:
  WriteThrough(Ledger& ledger, std::function<void()> on_fitness_changed);

  std::optional<Outcome> submit(Writer& writer, Tenant& tenant, const Header& request,
                                std::span<const Extent> extents) override;
  void abandon(const Writer& writer) override;
  bool holds_write_to(const Slab& slab) const override;
  void wake() override { review_timer_->set_soon(); }
  uint64_t strain() const override;
  void add_to(DonorStats& stats) const override;

 private:
  struct Write {
    Writer* writer;
    Tenant* tenant;
    Header request;
    std::vector<Extent> extents;
    Instant arrived_at;
    bool is_late = false;
  };

  struct Save {
    const Slab* slab;
    std::weak_ptr<void> while_in_memory;  // Afterwards the disk says no more about it.
    uint64_t bytes = 0;
    std::vector<Write> writes;
  };

  void start_saves();
  void start_save(Slab& slab);
  void end_save(std::list<Save>::iterator save, const Status& saved);
  void review();
  void judge_disk(Instant now);
  void set_fit(bool fit);
  // True if it has answered the write.
  bool review(Write& write, Instant now);
  std::optional<Outcome> refusal_for(Slab* slab);

  Ledger& ledger_;
  Clock& clock_;
  std::function<void()> on_fitness_changed_;
  DiskProbe probe_;
  std::multimap<Instant, Write> waiting_;  // By when each stops giving way to repairs.
  std::list<Save> saves_;
  uint64_t saved_bytes_ = 0;
  Duration longest_wait_{};  // At the last review.
  Duration stuck_for_{};
  Instant reviewed_at_{};
  std::unique_ptr<Timer> start_timer_;
  std::unique_ptr<Timer> review_timer_;
};

}  // namespace spillway
