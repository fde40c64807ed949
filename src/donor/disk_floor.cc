#include "donor/disk_floor.h"

#include <spdlog/spdlog.h>

namespace spillway {

void DiskFloor::review() {
  // Lending stops just above the floor, so less than a slab may be the file system's own use.
  const uint64_t shortfall = ledger_.env().disk.bytes_below_floor();
  const bool was_short =
      std::exchange(is_short_, shortfall >= (is_short_ ? 1 : ledger_.options().slab_size));
  if (!is_short_) {
    if (was_short) {
      spdlog::info("the disk is above its floor again");
      on_recovered_();
    }
    return;
  }
  if (!was_short) {
    spdlog::warn("the disk is {} below `disk_floor_percent`: asking borrowers to move slabs away",
                 format_size(shortfall));
  }
  uint64_t missing = shortfall;
  std::vector<Slab*> staying;
  ledger_.for_each_slab([&](Slab& slab) {
    if (!slab.disk || slab.tenant.owner == nullptr) {
      return;
    }
    if (slab.standing == Standing::kLent) {
      staying.push_back(&slab);
    } else {
      missing = minus_or_zero(missing, slab.size);
    }
  });
  std::ranges::stable_sort(staying, {}, &Slab::reads);
  for (Slab* slab : staying) {
    if (missing != 0) {
      ledger_.set_standing(*slab, Standing::kLeaving);
      missing = minus_or_zero(missing, slab->size);
    }
  }
}

}  // namespace spillway
