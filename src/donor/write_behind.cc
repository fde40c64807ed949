#include "donor/write_behind.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/size.h"

namespace spillway {
namespace {

// Within `unsaved_floor`. Most pages that have stayed out this long will stay much longer.
constexpr Duration kQuietTime = 30s;
constexpr Duration kShortQuietTime = 5s;
// In flight at once: enough to keep a disk busy, and little for a reclaim or a read to wait behind.
constexpr uint64_t kFullSaves = 4;
constexpr size_t kMaxSaves = 16;
// Donors that share a disk share its queue too. A longer one would save no faster, and would leave
// a reclaim no way to get more of the disk than was measured.
constexpr size_t kSharedSaves = 4;

// Only a long spell of work shows how fast a disk is, so saving does not stop at high water.
constexpr Duration kShortestSpell = 300ms;

constexpr Duration kBusyStep = 20ms;
// Another donor may need the part of a shared budget that this one holds.
constexpr Duration kSharingStep = 100ms;
constexpr Duration kIdleStep = 1s;
constexpr Duration kCatchUpTime = 5s;

}  // namespace

WriteBehind::WriteBehind(Ledger& ledger, Host& host)
    : ledger_(ledger),
      clock_(ledger.env().clock),
      host_(host),
      gauge_(ledger.env().disk.board(), ledger.options().assumed_disk_rate),
      probe_(ledger,
             [this] {
               over_budget_for_ = {};
               ledger_.set_disk_fit(true);
               host_.on_fitness_changed();
             }),
      timer_(clock_.new_timer([this] { step(); })) {
  set_budget(0);
}

void WriteBehind::note_write_arrived() {
  if (!ledger_.options().has_disk) {
    return;
  }
  const Instant now = clock_.now();
  if (gauge_.forget_if_expired(now) || now > last_step_ + kBusyStep) {
    set_budget(gauge_.exchange(now, unsaved(), ledger_.is_reclaiming()).unsaved_bytes);
  }
  // One try is enough. If there is too little to save, it costs little to start from zero again.
  const bool is_ageing = gauge_.needs_renewal(now);
  if (std::exchange(was_ageing_, is_ageing) != is_ageing && is_ageing) {
    spell_until_ = now + kShortestSpell;
  }
  look_soon();
}

uint64_t WriteBehind::strain() const {
  if (!is_binding() || !is_disk_to_blame() || unsaved() <= high_water_) {
    return 0;
  }
  return std::min(kFullStrain,
                  kFullStrain * (unsaved() - high_water_) / (page_out_water_ - high_water_ + 1));
}

void WriteBehind::add_to(DonorStats& stats) const {
  stats.unsaved_bytes = unsaved();
  stats.unsaved_limit_bytes = ledger_.options().has_disk ? allowance_ : 0;
  stats.saved_bytes = ledger_.saver().bytes_ever_saved();
  stats.disk_unfit = ledger_.disk_is_fit() ? 0 : 1;
}

void WriteBehind::step() {
  if (!ledger_.options().has_disk) {
    return;
  }
  const Instant now = clock_.now();
  const Saver& saver = ledger_.saver();
  const DiskGauge::Others others = gauge_.exchange(now, unsaved(), ledger_.is_reclaiming());
  set_budget(others.unsaved_bytes);
  // Before more is acknowledged: a disk that is only kept busy has not fallen behind.
  judge_disk(now);
  host_.on_budget_changed();
  // A reclaim has the disk to itself.
  const bool yielding = ledger_.is_reclaiming() || others.reclaiming;
  ledger_.parked_reads().set_yielding(yielding);
  if (!yielding && !ledger_.disk_is_failing()) {
    save_some(now, others.savers);
  }
  gauge_.measure(now, saver.bytes_ever_saved(), saver.saves_in_flight() > 0);

  if (saver.saves_in_flight() > 0 || yielding || !has_room_for_all()) {
    wake_by(now + kBusyStep);
  } else if (unsaved() > 0 && is_disk_shared()) {
    wake_by(now + kSharingStep);
  } else if (unsaved() > 0 || !ledger_.disk_is_fit()) {
    wake_by(now + kIdleStep);
  }
}

// A shared disk could save everybody's budget in time only if they all had a like part of it. One
// donor's workers get through no more than a few times what they now do with fewer saves.
void WriteBehind::set_budget(uint64_t unsaved_by_others) {
  const auto level = [&](uint64_t eighths) {
    const Duration time = ledger_.options().reclaim_deadline / 2 * eighths / 8;
    const auto saved_at = [time](uint64_t rate) { return rate * (time / 1ms) / (1s / 1ms); };
    return std::min(minus_or_zero(saved_at(gauge_.rate()), unsaved_by_others),
                    saved_at(gauge_.own_rate() * 3 / 2));
  };
  allowance_ = level(8);
  page_out_water_ = level(7);
  high_water_ = level(6);
}

void WriteBehind::save_some(Instant now, size_t other_savers) {
  Saver& saver = ledger_.saver();
  const uint64_t size = ledger_.options().save_size;
  if (unsaved() > high_water_ && now >= spell_until_ && saver.saves_in_flight() == 0) {
    spell_until_ = now + kShortestSpell;
  }
  // They all pass high water in the same moment, and hundreds saving at once stall their host.
  // While writes wait, more may join, since those that are saving may be paused.
  if (other_savers >= (unsaved() <= page_out_water_ ? kSharedSaves : kMaxSaves)) {
    return;
  }
  const size_t most =
      other_savers == 0 ? kMaxSaves : std::max<size_t>(kSharedSaves / (other_savers + 1), 1);
  for (auto next = saver.queue().begin(); next != saver.queue().end() &&
                                          saver.saves_in_flight() < most &&
                                          saver.bytes_in_flight() < kFullSaves * size;) {
    Slab& slab = **next++;
    if (now < slab.written_at + quiet_time(now)) {
      return;
    }
    if (slab.saving_bytes == 0) {
      saver.save(slab, size);
    }
  }
}

// For how long a slab must not have been written before it is saved.
Duration WriteBehind::quiet_time(Instant now) const {
  if (ledger_.stats().lent_bytes > ledger_.options().unsaved_floor) {
    return 0s;
  }
  return unsaved() <= high_water_ && now >= spell_until_ ? kQuietTime : kShortQuietTime;
}

void WriteBehind::judge_disk(Instant now) {
  const Duration passed = std::min(now - std::exchange(last_step_, now), kBusyStep);
  const uint64_t saved = ledger_.saver().bytes_ever_saved();
  if (unsaved() > limit()) {
    saved_when_over_ = over_budget_for_ == 0s ? saved : saved_when_over_;
    over_budget_for_ += passed;
  } else if (saved > saved_when_over_) {  // Else it has not caught up: its volumes have left.
    over_budget_for_ = {};
  }
  if (!ledger_.disk_is_fit()) {
    if (unsaved() <= std::max(high_water_, ledger_.options().unsaved_floor / 2)) {
      probe_.try_disk();
    }
  } else if (ledger_.disk_is_failing() || over_budget_for_ >= kCatchUpTime) {
    spdlog::error(
        "the disk {}, so a reclaim could not save the {} that exist here only in memory. Granting "
        "nothing and asking the borrowers to leave until it is mended",
        ledger_.disk_is_failing() ? "refuses writes" : "has become too slow",
        format_size(unsaved()));
    ledger_.set_disk_fit(false);
    host_.on_fitness_changed();
  }
}

}  // namespace spillway
