#include "donor/ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

// Enough to keep the disk busy, and little enough that a last copy never queues for long.
constexpr uint64_t kMaxParkingSlabs = 8;
constexpr Duration kDiskRetry = 200ms;
// A volume in need asks again every few seconds.
constexpr Duration kNeedLifetime = 10s;
constexpr Duration kLogInterval = 1min;

// What the disk keeps with a slab; see docs/disk-format.md.
struct SlabLabel {
  Token token;
  SlabId id;
  Origin origin;
  Name name;
};

}  // namespace

Ledger::Ledger(const Environment& env, DonorOptions options,
               std::function<void()> wake_write_policy)
    : env_(env),
      options_(std::move(options)),
      wake_write_policy_(std::move(wake_write_policy)),
      saver_(env.clock, options_.slab_size, std::bind_front(&Ledger::on_save_ended, this)),
      parked_reads_(env.clock) {}

Tenant& Ledger::tenant(const Token& token) {
  return tenants_.try_emplace(token, Tenant{.token = token}).first->second;
}

void Ledger::restore() {
  for (KeptSlab& kept : env_.disk.take_kept()) {
    const std::optional<SlabLabel> label = decode<SlabLabel>(kept.label);
    if (!label || tenant(label->token).find(label->id) != nullptr) {
      kept.slab->erase();
      continue;
    }
    Tenant& owner = tenant(label->token);
    owner.name = label->name.printable();
    owner.host = label->name.host_part().printable();  // It was escaped before.
    owner.volume_id = label->name.id_part();
    owner.origin = label->origin;
    owner.slabs.emplace(label->id, Slab{.tenant = owner,
                                        .id = label->id,
                                        .size = kept.size,
                                        .disk = std::move(kept.slab),
                                        .standing = Standing::kTorn});
    stats_.parked_bytes += kept.size;
    largest_slab_size_ = std::max(largest_slab_size_, kept.size);
  }
  if (stats_.parked_bytes != 0) {
    spdlog::info("the disk has kept {} of slabs, for their borrowers to check and move",
                 format_size(stats_.parked_bytes));
  }
}

void Ledger::set_reclaiming(bool reclaiming) {
  reclaiming_ = reclaiming;
  wake_write_policy_();
}

// How much more the hard limits let it lease.
uint64_t Ledger::quota_of(const Tenant& tenant) const {
  const uint64_t size = options_.slab_size;
  const uint64_t most = std::min(options_.volume_limit, kMaxSlabsPerTenant * size);
  return std::min(minus_or_zero(most, tenant.slabs.size() * size), quotas_.room_for(tenant));
}

Load Ledger::load_for(const Tenant& tenant) const {
  const uint64_t size = options_.slab_size;
  const bool at_share = tenant.at_share || origins_at_share_.contains(tenant.origin);
  const uint64_t free =
      minus_or_zero(options_.offer, stats_.lent_bytes + (at_share ? reserved_bytes_ : 0));
  const uint64_t room = std::min(free, quota_of(tenant));
  return {size, options_.offer, stats_.lent_bytes, is_leasing() ? round_down(room, size) : 0};
}

void Ledger::note_need(Tenant& tenant) {
  if (quota_of(tenant) >= options_.slab_size &&
      (tenant.need_left > 0s || load_for(tenant).room == 0)) {
    tenant.need_left = kNeedLifetime;
  }
}

void Ledger::reserve(uint64_t bytes, std::set<Origin> origins_at_share) {
  reserved_bytes_ = bytes;
  origins_at_share_ = std::move(origins_at_share);
}

Outcome Ledger::lease(Tenant& tenant, SlabId id, const LeaseTerms& terms) {
  if (terms.slab_size != options_.slab_size || load_for(tenant).room == 0 ||
      quotas_.floods_the_disk(tenant.origin, env_.disk.releases_queued())) {
    return Outcome::kNoRoom;
  }
  if (stats_.lent_bytes > terms.max_lent) {
    return Outcome::kOutdated;
  }
  std::unique_ptr<DiskSlab> disk;
  if (options_.has_disk && (disk = reserve_disk(tenant, id)) == nullptr) {
    return Outcome::kNoRoom;
  }
  auto memory = env_.memory.allocate(options_.slab_size);
  if (!memory) {
    spdlog::warn("cannot lend a slab: {}. Lower `lend`, or raise the agent's own limits",
                 memory.error().message);
    if (disk) {
      disk->erase();
    }
    return Outcome::kNoRoom;
  }
  CHECK(tenant.slabs
            .emplace(id, Slab{tenant, id, options_.slab_size, *std::move(memory), std::move(disk)})
            .second);
  stats_.lent_bytes += options_.slab_size;
  quotas_.note_lease(tenant.origin);
  trim_freed_slabs_of(tenant.origin);
  return Outcome::kOk;
}

std::unique_ptr<DiskSlab> Ledger::reserve_disk(const Tenant& tenant, SlabId id) {
  const SlabLabel label{tenant.token, id, tenant.origin,
                        Name::of_volume(tenant.name, tenant.host, tenant.volume_id)};
  auto disk = env_.disk.allocate_lasting(options_.slab_size, bytes_of(label));
  while (!disk && disk.error().code == ENOSPC && delete_a_freed_slab() != 0) {
    disk = env_.disk.allocate_lasting(options_.slab_size, bytes_of(label));
  }
  if (!disk && disk.error().code == ENOSPC && delete_a_slab_of_the_dead()) {
    disk = env_.disk.allocate_lasting(options_.slab_size, bytes_of(label));
  }
  if (disk) {
    return *std::move(disk);
  }
  if (const Instant now = env_.clock.now(); now - kLogInterval >= disk_full_logged_at_) {
    disk_full_logged_at_ = now;
    spdlog::warn("lending no more than {}, since more could not be parked: {}",
                 format_size(stats_.lent_bytes), disk.error().message);
  }
  return nullptr;
}

// Their volumes may return, so they must fit in its quotas beside what it holds.
void Ledger::trim_freed_slabs_of(const Origin& origin) {
  uint64_t bytes = 0;
  for (const auto& [token, tenant] : tenants_) {
    bytes += tenant.origin == origin ? tenant.slabs.size() * options_.slab_size : 0;
  }
  const uint64_t most = std::min(options_.host_limit, options_.host_park_limit);
  while (bytes > most && delete_a_freed_slab(origin) != 0) {
    bytes -= options_.slab_size;
  }
}

// Of the volume that has been silent for longest. Returns its size, or zero if there is none.
uint64_t Ledger::delete_a_freed_slab(std::optional<Origin> origin) {
  Tenant* oldest = nullptr;
  for (auto& [token, tenant] : tenants_) {
    if (tenant.is_freed && !tenant.slabs.empty() &&
        origin.value_or(tenant.origin) == tenant.origin &&
        (oldest == nullptr || tenant.silence > oldest->silence)) {
      oldest = &tenant;
    }
  }
  if (oldest == nullptr) {
    return 0;
  }
  Slab& slab = oldest->slabs.begin()->second;
  const uint64_t size = slab.size;
  release(slab);
  return size;
}

// Of a volume that has been silent for long enough: an abandoned one, or else the longest silent.
bool Ledger::delete_a_slab_of_the_dead() {
  const auto rank = [](const Tenant& one) { return std::pair(one.is_abandoned(), one.silence); };
  Tenant* oldest = nullptr;
  for (auto& [token, tenant] : tenants_) {
    if (tenant.is_presumed_dead() && !tenant.slabs.empty() &&
        (oldest == nullptr || rank(tenant) > rank(*oldest))) {
      oldest = &tenant;
    }
  }
  if (oldest == nullptr) {
    return false;
  }
  if (!std::exchange(oldest->is_losing_slabs, true)) {
    spdlog::warn(
        "the disk is full, and {} has been silent for {} minutes: deleting its slabs as their room "
        "is needed. If it was only paused or cut off, it loses these copies",
        oldest->name, oldest->silence / 1min);
  }
  release(oldest->slabs.begin()->second);
  return true;
}

void Ledger::set_standing(Slab& slab, Standing standing) {
  if (std::exchange(slab.standing, standing) != standing && slab.tenant.owner != nullptr) {
    slab.tenant.owner->notify({slab.id, standing});
  }
}

void Ledger::release(Slab& slab) {
  if (slab.disk) {
    slab.disk->erase();
  }
  stop_parking(slab);
  saver_.forget(slab);
  wake_write_policy_();
  if (!slab.memory) {
    parked_reads_.forget(slab);
  }
  (slab.memory ? stats_.lent_bytes : stats_.parked_bytes) -= slab.size;
  quotas_.note_release(slab.tenant.origin);
  const SlabId id = slab.id;
  slab.tenant.slabs.erase(id);
}

void Ledger::release_all(Tenant& tenant) {
  while (!tenant.slabs.empty()) {
    release(tenant.slabs.begin()->second);
  }
}

// Torn, because a restart would lose them: a volume that returns must not count on them.
void Ledger::free_all(Tenant& tenant) {
  if (!options_.has_disk) {
    return release_all(tenant);
  }
  for (auto& [id, slab] : tenant.slabs) {
    slab.disk->erase();
    if (slab.memory) {
      leave_on_disk(slab);
    }
    set_standing(slab, Standing::kTorn);
  }
  tenant.is_freed = true;
}

uint64_t Ledger::reusable_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [token, tenant] : tenants_) {
    bytes += tenant.is_freed ? tenant.parked_bytes() : 0;
  }
  return bytes;
}

void Ledger::trim_reusable() {
  uint64_t reusable = reusable_bytes();
  for (uint64_t room = reusable == 0 ? 0 : env_.disk.room_for_others(); room < reusable;) {
    const uint64_t size = delete_a_freed_slab();
    reusable -= size;
    room += size;
  }
}

bool Ledger::can_park(const Slab& slab) const {
  const uint64_t window = std::max(options_.parking_window, kMaxParkingSlabs * options_.slab_size);
  return options_.has_disk &&
         (slab.unsaved_bytes == 0 || (!disk_is_failing() && parking_bytes_ < window));
}

void Ledger::park(Slab& slab) {
  CHECK(slab.is_writable());
  slab.parking = true;
  parking_bytes_ += options_.slab_size;
  continue_parking(slab);
}

void Ledger::stop_parking(Slab& slab) {
  if (std::exchange(slab.parking, false)) {
    parking_bytes_ -= options_.slab_size;
  }
}

void Ledger::continue_parking(Slab& slab) {
  if (slab.saving_bytes != 0) {
    return;
  }
  if (slab.dirty != 0) {
    saver_.save(slab, options_.slab_size);
    return;
  }
  leave_on_disk(slab);
}

void Ledger::seize(Slab& slab) {
  if (slab.disk && (slab.ever_saved || slab.saving_bytes != 0 || slab.dirty == 0)) {
    leave_on_disk(slab);
  } else {
    set_standing(slab, Standing::kGone);
    release(slab);
  }
}

void Ledger::leave_on_disk(Slab& slab) {
  const Standing standing = slab.unsaved_bytes == 0 ? Standing::kParked : Standing::kTorn;
  stop_parking(slab);
  saver_.forget(slab);
  wake_write_policy_();
  slab.memory.reset();
  stats_.lent_bytes -= options_.slab_size;
  stats_.parked_bytes += options_.slab_size;
  bytes_ever_parked_ += options_.slab_size;
  set_standing(slab, standing);
}

void Ledger::on_save_ended(Slab& slab, const Status& saved) {
  wake_write_policy_();
  const bool logged = std::exchange(disk_failure_logged_, !saved);
  if (!saved) {
    if (!logged) {
      spdlog::error("cannot save slabs: {}", saved.error().message);
    }
    disk_retry_at_ = env_.clock.now() + kDiskRetry;
    stop_parking(slab);
  } else if (slab.parking) {
    continue_parking(slab);
  }
}

}  // namespace spillway
