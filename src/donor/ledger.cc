#include "donor/ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/charter.h"

namespace spillway {
namespace {

// Enough to keep the disk busy, and little enough that a last copy never queues for long.
constexpr uint64_t kMaxParkingSlabs = 8;
constexpr Duration kDiskRetry = 200ms;
// A volume in need asks again every few seconds.
constexpr Duration kNeedLifetime = 10s;
constexpr Duration kLogInterval = 1min;

}  // namespace

Ledger::Ledger(const Environment& env, DonorOptions options,
               std::function<void()> wake_write_policy)
    : env_(env),
      options_(std::move(options)),
      wake_write_policy_(std::move(wake_write_policy)),
      stamper_(env.clock, std::bind_front(&Ledger::write_record, this),
               std::bind_front(&Ledger::on_stamp_ended, this)),
      saver_(env.clock, options_.slab_size, stamper_, std::bind_front(&Ledger::on_save_ended, this),
             std::bind_front(&Ledger::write_record, this)),
      parked_reads_(env.clock) {}

Tenant& Ledger::tenant(const Token& token) {
  return tenants_.try_emplace(token, Tenant{.token = token}).first->second;
}

void Ledger::set_reclaiming(bool reclaiming) {
  reclaiming_ = reclaiming;
  parked_reads_.set_yielding(reclaiming && saver_.unsaved_bytes() > 0);
  unparker_.cancel_all();
  wake_write_policy_();
}

// How much more the hard limits let it lease.
uint64_t Ledger::quota_of(const Tenant& tenant) const {
  return std::min({minus_or_zero(kMaxSlabsPerTenant, tenant.slabs.size()) * options_.slab_size,
                   minus_or_zero(options_.volume_limit, tenant.held_bytes()),
                   quotas_.room_for(tenant)});
}

uint64_t Ledger::free_memory_for(const Tenant& tenant) const {
  const bool at_share = tenant.at_share || origins_at_share_.contains(tenant.origin);
  const uint64_t taken = stats_.lent_bytes + unparker_.bytes() + (at_share ? reserved_bytes_ : 0);
  return is_leasing() ? round_down(minus_or_zero(options_.offer, taken), options_.slab_size) : 0;
}

Load Ledger::load_for(const Tenant& tenant, bool for_repair) const {
  const uint64_t size = options_.slab_size;
  const uint64_t free = minus_or_zero(free_memory_for(tenant), for_repair ? 0 : repair_reserve());
  const uint64_t room = std::min(free, round_down(quota_of(tenant), size));
  return {size, options_.offer, stats_.lent_bytes, room};
}

void Ledger::note_need(Tenant& tenant) {
  if (quota_of(tenant) >= options_.slab_size &&
      (tenant.need_left > 0s || load_for(tenant, /*for_repair=*/false).room == 0)) {
    tenant.need_left = kNeedLifetime;
  }
}

void Ledger::reserve(uint64_t bytes, std::set<Origin> origins_at_share) {
  reserved_bytes_ = bytes;
  origins_at_share_ = std::move(origins_at_share);
}

Outcome Ledger::lease(Tenant& tenant, SlabId id, const LeaseTerms& terms, bool for_repair,
                      SlabHeader header) {
  if (terms.slab_size != options_.slab_size || load_for(tenant, for_repair).room == 0 ||
      quotas_.floods_the_disk(tenant.origin, env_.disk.releases_queued())) {
    return Outcome::kNoRoom;
  }
  if (stats_.lent_bytes > terms.max_lent) {
    return Outcome::kOutdated;
  }
  if (!for_repair && has_disk_only_for_repairs()) {
    log_lack_of_disk("the rest of the disk is kept for repairs");
    return Outcome::kNoRoom;
  }
  std::unique_ptr<DiskSlab> disk;
  if (options_.has_disk && (disk = reserve_disk(tenant, id)) == nullptr) {
    return Outcome::kNoRoom;
  }
  auto memory = env_.memory.allocate(options_.slab_size);
  auto record = memory ? new_record() : memory.error();
  if (!record) {
    spdlog::warn("cannot lend a slab: {}. Lower `lend`, or raise the agent's own limits",
                 record.error().message);
    if (disk) {
      disk->erase();
    }
    return Outcome::kNoRoom;
  }
  const auto [entry, is_new] =
      tenant.slabs.emplace(id, Slab{tenant, id, options_.slab_size, *std::move(memory),
                                    std::move(disk), *std::move(record), std::move(header)});
  CHECK(is_new);
  write_record(entry->second);
  learn_agent(entry->second);
  stats_.lent_bytes += options_.slab_size;
  quotas_.note_lease(tenant.origin);
  return Outcome::kOk;
}

void Ledger::change_header(Slab& slab, const std::function<void(SlabHeader&)>& change) {
  change(slab.header);
  write_record(slab);
  learn_agent(slab);
}

// The disk keeps the address, so that it is known after a reboot too.
void Ledger::learn_agent(Slab& slab) {
  if (const auto charter = Charter::from(slab.header.charter);
      charter && charter->terms.agent.port != 0) {
    slab.tenant.agent = charter->terms.agent;
  }
  if (slab.disk && slab.tenant.agent.port != 0) {
    slab.disk->annotate(bytes_of(slab.tenant.agent));
  }
}

Result<std::unique_ptr<MemoryRecord>> Ledger::new_record() {
  return env_.memory.is_lasting() ? env_.memory.allocate_record() : std::unique_ptr<MemoryRecord>();
}

void Ledger::write_record(Slab& slab) const {
  if (!slab.record) {
    return;
  }
  // Where gathered pages lie reaches the disk only some time after they have.
  const bool disk_is_current = slab.disk && !slab.disk->is_gathering() && !slab.was_unsaved;
  const SlabRecord record{.label = SlabLabel::of(slab.tenant, slab.id),
                          .donor = options_.listen,
                          .size = static_cast<uint32_t>(slab.size),
                          .disk_is_current = disk_is_current,
                          .is_torn = slab.standing == Standing::kTorn && !slab.memory,
                          .header = slab.header,
                          .proof = slab.proof};
  slab.record->write(record.encode(), slab.memory.get());
}

std::unique_ptr<DiskSlab> Ledger::reserve_disk(const Tenant& tenant, SlabId id) {
  auto disk = env_.disk.allocate_lasting(options_.slab_size, bytes_of(SlabLabel::of(tenant, id)));
  if (disk) {
    return *std::move(disk);
  }
  log_lack_of_disk(disk.error().message);
  return nullptr;
}

// Where the disk allows less than the offer, the reserve is a part of what it allows.
bool Ledger::has_disk_only_for_repairs() const {
  const uint64_t room = options_.has_disk ? std::min(env_.disk.room(), options_.offer) : 0;
  return room >= options_.slab_size && stats_.lent_bytes + room < options_.offer &&
         room - options_.slab_size < options_.reserve_of(stats_.lent_bytes + room);
}

void Ledger::log_lack_of_disk(std::string_view reason) {
  if (const Instant now = env_.clock.now(); now - kLogInterval >= disk_full_logged_at_) {
    disk_full_logged_at_ = now;
    spdlog::warn(
        "lending no more than {}, since more could not be parked: {}. If some of the {} that is "
        "parked belongs to hosts that are gone, use `spillway forget`",
        format_size(stats_.lent_bytes), reason, format_size(stats_.parked_bytes));
  }
}

void Ledger::set_standing(Slab& slab, Standing standing) {
  if (std::exchange(slab.standing, standing) != standing && slab.tenant.owner != nullptr) {
    slab.tenant.owner->notify({slab.id, standing});
  }
}

void Ledger::release(Slab& slab) {
  if (slab.record) {
    slab.record->erase();
  }
  if (slab.disk) {
    slab.disk->erase();
  }
  if (slab.copied_place) {
    slab.copied_place->erase();
  }
  stop_parking(slab);
  saver_.forget(slab);
  stamper_.forget(slab);
  wake_write_policy_();
  unparker_.cancel(slab);
  parked_reads_.forget(slab);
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

void Ledger::drop_all(Tenant& tenant) {
  stats_.dropped_bytes += tenant.held_bytes();
  release_all(tenant);
}

void Ledger::find_disk_for(Slab& slab) {
  if (!slab.disk) {
    slab.disk = reserve_disk(slab.tenant, slab.id);
    learn_agent(slab);
  }
}

void Ledger::find_missing_disks() {
  bool has_room = options_.has_disk;
  for_each_slab([&](Slab& slab) {
    if (has_room && !slab.disk) {
      find_disk_for(slab);
      has_room = slab.disk != nullptr;
      wake_write_policy_();
    }
  });
}

bool Ledger::can_park(const Slab& slab) const {
  const uint64_t window = std::max(options_.parking_window, kMaxParkingSlabs * options_.slab_size);
  return slab.disk && slab.header.state != SlabState::kFilling &&
         (slab.may_leave_memory() ||
          (env_.clock.now() >= disk_retry_at_ && parking_bytes_ < window));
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
  if (slab.may_leave_memory()) {
    leave_on_disk(slab);
  } else if (!slab.changed_since_stamping) {
    stamper_.stamp(slab);
  }
}

void Ledger::seize(Slab& slab) {
  CHECK(slab.may_leave_memory());
  if (slab.disk) {
    leave_on_disk(slab);
  } else {
    set_standing(slab, Standing::kGone);
    release(slab);
  }
}

void Ledger::leave_on_disk(Slab& slab) {
  stop_parking(slab);
  saver_.forget(slab);
  wake_write_policy_();
  const std::unique_ptr<MemorySlab> freed = std::move(slab.memory);
  slab.was_unsaved = false;
  write_record(slab);
  stats_.lent_bytes -= options_.slab_size;
  stats_.parked_bytes += options_.slab_size;
  bytes_ever_parked_ += options_.slab_size;
  set_standing(slab, Standing::kParked);
}

// Another donor's memory may still have this slab as it was. The stamp reaches the disk before any
// write, and tells that donor's successor so.
void Ledger::note_unparking(Slab& slab) {
  if (slab.standing == Standing::kTorn && !slab.changed_since_stamping) {
    ++slab.proof.next_stamp.takeovers;
    slab.proof.stamp = slab.proof.next_stamp;
    stamper_.stamp(slab);
  }
}

void Ledger::return_to_memory(Slab& slab, std::unique_ptr<MemorySlab> memory) {
  CHECK(!slab.memory);
  slab.memory = std::move(memory);
  write_record(slab);
  slab.while_in_memory = std::make_shared<bool>();
  slab.kept = slab.spare = false;
  slab.ousted_for.reset();
  stats_.parked_bytes -= slab.size;
  stats_.lent_bytes += slab.size;
  set_standing(slab, Standing::kLent);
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

void Ledger::on_stamp_ended(Slab& slab, const Status& stamped) {
  if (slab.parking && slab.saving_bytes == 0) {
    on_save_ended(slab, stamped);
  }
}

}  // namespace spillway
