#include "donor/write_to_memory.h"

#include "donor/custody.h"

namespace spillway {
namespace {

// Most pages that have stayed out this long will stay much longer.
constexpr Duration kQuietTime = 30s;
constexpr Duration kQuietCheck = 1s;

}  // namespace

WriteToMemory::WriteToMemory(Ledger& ledger, std::function<void()> on_fitness_changed)
    : ledger_(ledger),
      through_(ledger, std::move(on_fitness_changed)),
      saving_timer_(ledger.env().clock.new_timer([this] { save_a_quiet_slab(); })) {}

std::optional<Outcome> WriteToMemory::submit(Writer& writer, Tenant& tenant, const Header& request,
                                             std::span<const Extent> extents) {
  Slab* const slab = tenant.find(request.slab);
  if (slab != nullptr && slab->is_writable() && ledger_.disk_is_fit() &&
      may_stay_unsaved(*slab, extents)) {
    ledger_.saver().note_write(*slab, extents);
    if (is_near_limit()) {
      saving_timer_->set_no_later_than(slab->written_at + kQuietCheck);
    }
    return Outcome::kOk;
  }
  return through_.submit(writer, tenant, request, extents);
}

bool WriteToMemory::may_stay_unsaved(const Slab& slab, std::span<const Extent> extents) const {
  const DonorOptions& options = ledger_.options();
  const Saver& saver = ledger_.saver();
  return !options.has_disk || is_in_holders_custody(slab) ||
         (options.unsaved_limit != 0 &&
          saver.limited_bytes() + saver.most_added_by(slab, extents) <= options.unsaved_limit);
}

bool WriteToMemory::is_near_limit() const {
  return ledger_.options().has_disk &&
         ledger_.saver().limited_bytes() > ledger_.options().unsaved_limit / 4 * 3;
}

void WriteToMemory::wake() {
  through_.wake();
  if (is_near_limit()) {
    saving_timer_->set_soon();
  }
}

// One save at a time, and none during a reclaim, which needs the disk for the slabs that it parks.
void WriteToMemory::save_a_quiet_slab() {
  if (!is_near_limit()) {
    return;
  }
  const Instant now = ledger_.env().clock.now();
  Saver& saver = ledger_.saver();
  // A slab that has outlasted a donor may have found no room on the disk.
  const auto quietest = std::ranges::find_if(
      saver.queue(), [](Slab* one) { return one->disk && one->unlimited_bytes == 0; });
  // Only a restart takes it past the limit.
  const Duration quiet_time =
      saver.limited_bytes() > ledger_.options().unsaved_limit ? 0s : kQuietTime;
  if (saver.saves_in_flight() == 0 && !ledger_.is_reclaiming() && !ledger_.disk_is_failing() &&
      quietest != saver.queue().end() && now >= (*quietest)->written_at + quiet_time) {
    saver.save(**quietest, ledger_.options().save_size);
  }
  saving_timer_->set(now + kQuietCheck);
}

void WriteToMemory::add_to(DonorStats& stats) const {
  through_.add_to(stats);
  stats.saved_bytes += ledger_.saver().bytes_ever_saved();
  stats.unsaved_bytes = ledger_.saver().unsaved_bytes();
  stats.unsaved_limit_bytes = ledger_.options().has_disk ? ledger_.options().unsaved_limit +
                                                               ledger_.saver().unlimited_bytes()
                                                         : 0;
}

}  // namespace spillway
