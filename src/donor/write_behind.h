#pragma once

#include <algorithm>
#include <memory>

#include "donor/disk_gauge.h"
#include "donor/disk_probe.h"
#include "donor/ledger.h"

namespace spillway {

// Keeps a donor able to park all that it holds within a reclaim's deadline, so that no reclaim has
// to choose between that deadline and a last copy.
//
// The budget is what the disk, as measured, writes in half that time. Slabs are saved at once,
// the longest unwritten first. Beyond the budget,
// writes are acknowledged only as the disk catches up, a repair's first. If it fails or doesn't
// catch up, it is unfit: the donor grants nothing, and asks its volumes to leave, until it is fit.
//
// A disk without a recent measurement has no budget. The first write is saved at once, and the
// budget grows with what the saves prove.
//
// DonorOptions::unsaved_floor trades that certainty for speed: within it no write waits, and a
// donor that lends no more than that saves only quiet slabs.
class WriteBehind {
 public:
  class Host {
   public:
    // Called in every step: there may be room for more writes.
    virtual void on_budget_changed() = 0;
    virtual void on_fitness_changed() = 0;

   protected:
    ~Host() = default;
  };

  WriteBehind(Ledger& ledger, Host& host);

  // Call it when the disk has been given work, or may have some to do.
  void look_soon() { wake_by(clock_.now() + kLookDelay); }
  // Call it before asking whether there is room for a write that has just arrived.
  void note_write_arrived();
  void wake() { timer_->set_soon(); }

  bool may_acknowledge() const { return !is_binding() || unsaved() <= limit(); }
  // The last of the budget is kept for repairs, or busy programs would leave them no more than a
  // share of the disk.
  bool has_room_for_all() const { return !is_binding() || unsaved() <= floored(page_out_water_); }

  // Whether a write that is held says that this donor's disk is too slow for its borrowers.
  bool is_disk_to_blame() const { return !is_disk_shared() && gauge_.has_found_limit(); }
  // For Load::strain.
  uint64_t strain() const;
  void add_to(DonorStats& stats) const;

 private:
  static constexpr Duration kLookDelay = 5ms;

  // Then a volume would gain nothing by going to another of its donors.
  bool is_disk_shared() const { return ledger_.env().disk.board() != nullptr; }
  bool is_binding() const { return ledger_.options().has_disk && ledger_.disk_is_fit(); }
  uint64_t unsaved() const { return ledger_.saver().unsaved_bytes(); }
  uint64_t floored(uint64_t bytes) const {
    return std::max(bytes, ledger_.options().unsaved_floor);
  }
  uint64_t limit() const { return floored(allowance_); }
  void wake_by(Instant latest) { timer_->set_no_later_than(latest); }

  void step();
  void set_budget(uint64_t unsaved_by_others);
  void save_some(Instant now, size_t other_savers);
  Duration quiet_time(Instant now) const;
  void judge_disk(Instant now);

  Ledger& ledger_;
  Clock& clock_;
  Host& host_;
  DiskGauge gauge_;

  // This donor's part of the budget, and the levels around it. See set_budget().
  uint64_t allowance_ = 0;
  uint64_t page_out_water_ = 0;
  uint64_t high_water_ = 0;
  Instant spell_until_{};
  bool was_ageing_ = false;  // The measurement, when the last write arrived.
  Instant last_step_{};
  Duration over_budget_for_{};
  uint64_t saved_when_over_ = 0;
  DiskProbe probe_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
