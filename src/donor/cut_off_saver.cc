#include "donor/cut_off_saver.h"

#include "donor/custody.h"

namespace spillway {
namespace {

// An idle volume pings every 2 s.
constexpr Duration kCutOffAfter = 3s;
constexpr Duration kCutOffSavingStep = 5ms;
constexpr size_t kCutOffSaves = 2;

}  // namespace

CutOffSaver::CutOffSaver(Ledger& ledger)
    : ledger_(ledger), timer_(ledger.env().clock.new_timer([this] { save_more(); })) {}

void CutOffSaver::save_more() {
  Saver& saver = ledger_.saver();
  const auto is_heard = [](const auto& entry) { return entry.second.silence <= kCutOffAfter; };
  if (saver.unlimited_bytes() == 0 || ledger_.is_reclaiming() || ledger_.disk_is_failing() ||
      std::ranges::any_of(ledger_.tenants(), is_heard)) {
    return;
  }
  const auto next = std::ranges::find_if(saver.queue(), [](const Slab* slab) {
    return slab->disk && slab->saving_bytes == 0 && is_in_holders_custody(*slab);
  });
  if (next == saver.queue().end()) {
    return;
  }
  if (saver.saves_in_flight() < kCutOffSaves) {
    saver.save(**next, (*next)->size);
  }
  timer_->set(ledger_.env().clock.now() + kCutOffSavingStep);
}

}  // namespace spillway
