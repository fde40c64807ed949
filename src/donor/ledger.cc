#include "donor/ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

// Enough to keep the disk busy, and little enough that a last copy never queues for long.
constexpr uint64_t kMaxParkingSlabs = 8;
constexpr Duration kDiskRetry = 200ms;

uint64_t left_of(uint64_t limit, uint64_t used) {
  return limit - std::min(limit, used);
}

}  // namespace

Slab* Tenant::find(SlabId id) {
  const auto found = slabs.find(id);
  return found == slabs.end() ? nullptr : &found->second;
}

Ledger::Ledger(const Environment& env, DonorOptions options)
    : env_(env), options_(std::move(options)) {}

Load Ledger::load_for(const Tenant& tenant) const {
  const uint64_t size = options_.slab_size;
  const uint64_t quota = std::min(options_.volume_limit, kMaxSlabsPerTenant * size);
  const uint64_t room = std::min(left_of(options_.offer, stats_.lent_bytes),
                                 left_of(quota, tenant.slabs.size() * size));
  return {size, options_.offer, stats_.lent_bytes, leasing_ ? round_down(room, size) : 0};
}

Outcome Ledger::lease(Tenant& tenant, SlabId id, const LeaseTerms& terms) {
  if (terms.slab_size != options_.slab_size || load_for(tenant).room == 0) {
    return Outcome::kNoRoom;
  }
  if (stats_.lent_bytes > terms.max_lent) {
    return Outcome::kOutdated;
  }
  auto memory = env_.memory.allocate(options_.slab_size);
  if (!memory) {
    spdlog::warn("cannot lend a slab: {}", memory.error().message);
    return Outcome::kNoRoom;
  }
  CHECK(tenant.slabs.emplace(id, Slab{tenant, id, Standing::kLent, *std::move(memory)}).second);
  stats_.lent_bytes += options_.slab_size;
  return Outcome::kOk;
}

void Ledger::set_standing(Slab& slab, Standing standing) {
  if (std::exchange(slab.standing, standing) != standing && slab.tenant.owner != nullptr) {
    slab.tenant.owner->notify({slab.id, standing});
  }
}

void Ledger::release(Slab& slab) {
  stop_parking(slab);
  (slab.memory ? stats_.lent_bytes : stats_.parked_bytes) -= options_.slab_size;
  const SlabId id = slab.id;
  slab.tenant.slabs.erase(id);
}

void Ledger::drop(Slab& slab) {
  set_standing(slab, Standing::kGone);
  release(slab);
}

void Ledger::release_all(Tenant& tenant) {
  while (!tenant.slabs.empty()) {
    release(tenant.slabs.begin()->second);
  }
}

bool Ledger::can_park() const {
  return !disk_is_failing() &&
         parking_bytes_ < std::max(options_.parking_window, kMaxParkingSlabs * options_.slab_size);
}

void Ledger::park(Slab& slab) {
  CHECK(slab.is_writable());
  auto disk = env_.disk.allocate(options_.slab_size);
  if (!disk) {
    note_disk_failure(disk.error());
    return;
  }
  slab.disk = *std::move(disk);
  parking_bytes_ += options_.slab_size;
  const uint64_t size = std::min(round_up(slab.written_end, kPageSize), options_.slab_size);
  slab.disk->save(slab.memory->bytes().first(size),
                  [this, &slab](const Status& saved) { finish_parking(slab, saved); });
}

void Ledger::stop_parking(Slab& slab) {
  if (slab.is_parking()) {
    slab.disk.reset();
    parking_bytes_ -= options_.slab_size;
  }
}

void Ledger::finish_parking(Slab& slab, const Status& saved) {
  if (!saved) {
    note_disk_failure(saved.error());
    stop_parking(slab);
    return;
  }
  slab.memory.reset();
  parking_bytes_ -= options_.slab_size;
  stats_.lent_bytes -= options_.slab_size;
  stats_.parked_bytes += options_.slab_size;
  bytes_ever_parked_ += options_.slab_size;
  disk_failure_logged_ = false;
  set_standing(slab, Standing::kParked);
}

void Ledger::note_disk_failure(const Error& error) {
  disk_retry_at_ = env_.clock.now() + kDiskRetry;
  if (!std::exchange(disk_failure_logged_, true)) {
    spdlog::error("cannot park slabs: {}. They stay in memory, unless a reclaim has to drop them",
                  error.message);
  }
}

}  // namespace spillway
