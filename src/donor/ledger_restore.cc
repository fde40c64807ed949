// How the ledger takes up what an earlier donor has left, in memory and on the disk.

#include <spdlog/spdlog.h>

#include "donor/ledger.h"
#include "donor/missing_place.h"

namespace spillway {
namespace {

constexpr BlockMask kAllBlocks = ~BlockMask{0};

// Takes out the one that ranks highest. There must be one.
template <typename Rank>
KeptSlab take_best(std::vector<KeptSlab>& places, Rank rank) {
  const auto best = std::ranges::max_element(places, {}, rank);
  KeptSlab place = std::move(*best);
  places.erase(best);
  return place;
}

// Moves out those that could be the place of a slab of this size.
std::vector<KeptSlab> take_of_size(std::vector<KeptSlab>& places, uint64_t size) {
  const auto fitting = std::ranges::stable_partition(
      places, [size](const KeptSlab& place) { return place.size != size; });
  std::vector<KeptSlab> taken(std::move_iterator(fitting.begin()),
                              std::move_iterator(fitting.end()));
  places.erase(fitting.begin(), fitting.end());
  return taken;
}

void erase_places(std::vector<KeptSlab>& places) {
  for (const KeptSlab& place : std::exchange(places, {})) {
    place.slab->erase();
  }
}

void keep_copied_place(Slab& slab, std::vector<KeptSlab>& places) {
  const auto is_present = [](const KeptSlab& one) { return !one.slab->is_retired(); };
  if (slab.disk->is_retired() && std::ranges::any_of(places, is_present)) {
    slab.copied_place = take_best(places, [&](const KeptSlab& one) {
                          return std::pair(is_present(one), one.stamp);
                        }).slab;
  }
}

bool is_proved(const SlabRecord& record, const KeptSlab& place) {
  return record.proof && record.proof->accepts(place.stamp);
}

// A donor that did not have the record has lent the slab since, so the record is out of date.
bool was_taken_over(const SlabRecord& record, const std::vector<KeptSlab>& places) {
  return record.proof && std::ranges::any_of(places, [&](const KeptSlab& place) {
           return place.stamp.takeovers > record.proof->next_stamp.takeovers;
         });
}

void take_record(Slab& slab, SlabRecord record, std::unique_ptr<MemoryRecord> kept,
                 const DiskStamp& found) {
  slab.record = std::move(kept);
  slab.header = std::move(record.header);
  slab.proof = record.proof.value_or(DiskProof());
  slab.proof.next_stamp = std::max(slab.proof.next_stamp, found);
}

}  // namespace

Status Ledger::claim_kept_memory() {
  TRY_ASSIGN(std::vector<KeptRecord> all, env_.memory.take_kept());
  std::vector<KeptRecord*> useless;
  for (KeptRecord& kept : all) {
    std::optional<SlabRecord> record = SlabRecord::decode(kept.contents);
    const bool is_sound = record && (!kept.slab || kept.slab->bytes().size() == record->size);
    if (is_sound && record->donor == options_.listen &&
        (!kept.slab || record->size == options_.slab_size)) {
      kept_.push_back({*std::move(record), std::move(kept)});
    } else if (!is_sound || !kept.slab || record->disk_is_current ||
               record->header.state == SlabState::kFilling) {
      useless.push_back(&kept);
    } else {
      return failure(
          "the last agent has left pages in memory that are not on its disk. Start with its "
          "`listen = \"{}\"` and `slab = {}`, and drain before changing them",
          record->donor.to_string(), record->size);
    }
  }
  for (KeptRecord* kept : useless) {
    kept->record->erase();
  }
  for (const auto& [record, kept] : kept_) {
    stats_.lent_bytes += kept.slab ? record.size : 0;
  }
  return {};
}

void Ledger::restore() {
  // A slab has several places if its disk was copied, or a header could not be read at some start.
  std::map<std::pair<Token, SlabId>, std::vector<KeptSlab>> on_disk;
  for (KeptSlab& kept : env_.disk.take_kept()) {
    if (const std::optional<SlabLabel> label = decode<SlabLabel>(kept.label)) {
      Address& agent = tenant(label->token).agent;
      agent = decode<Address>(kept.note).value_or(agent);
      on_disk[{label->token, label->id}].push_back(std::move(kept));
    } else {
      kept.slab->erase();
    }
  }
  if (!kept_.empty() || !on_disk.empty()) {
    stamper_.set_author(env_.random.draw<uint64_t>());
  }
  stats_.lent_bytes = 0;
  uint64_t missing_bytes = 0;
  for (auto& [record, kept] : std::exchange(kept_, {})) {
    std::vector<KeptSlab> places =
        take_of_size(on_disk[{record.label.token, record.label.id}], record.size);
    if (was_taken_over(record, places)) {
      kept.record->erase();
      restore_torn(places);
    } else if (kept.slab) {
      restore_in_memory(std::move(record), std::move(kept), places);
    } else {
      missing_bytes += places.empty() ? record.size : 0;
      restore_parked(std::move(record), std::move(kept), places);
    }
    erase_places(places);
  }
  for (auto& [key, places] : on_disk) {
    if (!places.empty() && tenant(key.first).find(key.second) == nullptr) {
      restore_torn(places);
    }
    erase_places(places);
  }
  for_each_slab([this](Slab& slab) {
    if (slab.header.state == SlabState::kFilling) {
      return release(slab);
    }
    if (options_.has_disk) {
      find_disk_for(slab);
    }
    write_record(slab);
    learn_agent(slab);
  });
  wake_write_policy_();
  log_restored(missing_bytes);
}

// Its memory is current. Whatever the disk is not shown to have is saved again.
void Ledger::restore_in_memory(SlabRecord record, KeptRecord kept, std::vector<KeptSlab>& places) {
  KeptSlab place{};
  if (std::ranges::any_of(places, [](const KeptSlab& one) { return !one.slab->is_retired(); })) {
    place = take_best(places, [&](const KeptSlab& one) {
      return std::tuple(!one.slab->is_retired(), is_proved(record, one), one.stamp);
    });
  }
  const bool is_known = place.slab && is_proved(record, place);
  Slab& slab = add_kept(record.label, record.size, std::move(kept.slab), std::move(place.slab));
  take_record(slab, std::move(record), std::move(kept.record), place.stamp);
  slab.proof.stamp = is_known ? place.stamp : stamper_.new_stamp(slab);
  slab.proof.next_stamp = std::max(slab.proof.next_stamp, slab.proof.stamp);
  saver_.distrust(slab, is_known ? slab.proof.changed : kAllBlocks);
}

// Unless the disk is shown to have all of it, it is torn.
void Ledger::restore_parked(SlabRecord record, KeptRecord kept, std::vector<KeptSlab>& places) {
  const bool is_missing = places.empty();
  const auto rank = [&](const KeptSlab& one) {
    // Of two with one stamp, only the one that was in use has what was saved after it.
    const bool has_changed = record.proof && record.proof->changed != 0;
    return std::tuple(!record.is_torn && is_proved(record, one), one.stamp,
                      one.slab->is_retired() == has_changed);
  };
  KeptSlab place = is_missing ? KeptSlab{.slab = std::make_unique<MissingPlace>(env_.clock)}
                              : take_best(places, rank);
  const bool is_known = !is_missing && !record.is_torn && is_proved(record, place);
  Slab& slab = add_kept(record.label, record.size, nullptr, std::move(place.slab));
  take_record(slab, std::move(record), std::move(kept.record), place.stamp);
  slab.standing = is_known && slab.proof.changed == 0 ? Standing::kParked : Standing::kTorn;
  keep_copied_place(slab, places);
}

// Nobody knows whether it is current: a volume counts on it for nothing, and checks each page.
void Ledger::restore_torn(std::vector<KeptSlab>& places) {
  KeptSlab place = take_best(
      places, [](const KeptSlab& one) { return std::pair(one.stamp, !one.slab->is_retired()); });
  Slab& slab =
      add_kept(decode<SlabLabel>(place.label).value(), place.size, nullptr, std::move(place.slab));
  slab.standing = Standing::kTorn;
  slab.header.clock = kLostClock;
  slab.proof = {place.stamp, place.stamp};
  keep_copied_place(slab, places);
  if (auto record = new_record()) {
    slab.record = *std::move(record);
  }
}

void Ledger::log_restored(uint64_t missing_bytes) {
  uint64_t elsewhere = 0;
  for_each_slab(
      [&](const Slab& slab) { elsewhere += slab.disk && slab.disk->is_retired() ? slab.size : 0; });
  if (elsewhere > missing_bytes) {
    spdlog::warn(
        "{} of slabs are parked in an earlier folder. Keep it until nothing is parked here",
        format_size(elsewhere - missing_bytes));
  }
  if (stats_.lent_bytes != 0) {
    spdlog::info(
        "lending on the {} of slabs that the last agent has left in memory, of which {} are not "
        "known to be on this disk",
        format_size(stats_.lent_bytes), format_size(saver_.unsaved_bytes()));
  }
  if (stats_.parked_bytes > missing_bytes) {
    spdlog::info("the disk has kept {} of slabs, for their borrowers to check and move",
                 format_size(stats_.parked_bytes - missing_bytes));
  }
  if (missing_bytes != 0) {
    spdlog::error(
        "{} of parked slabs are not in `disk_directory`. If its disk is not mounted, or has been "
        "moved, put it back and restart this agent",
        format_size(missing_bytes));
  }
}

Slab& Ledger::add_kept(const SlabLabel& label, uint64_t size, std::unique_ptr<MemorySlab> memory,
                       std::unique_ptr<DiskSlab> disk) {
  Tenant& owner = tenant(label.token);
  label.describe(owner);
  (memory ? stats_.lent_bytes : stats_.parked_bytes) += size;
  largest_slab_size_ = std::max(largest_slab_size_, size);
  const auto [entry, is_new] =
      owner.slabs.emplace(label.id, Slab{.tenant = owner,
                                         .id = label.id,
                                         .size = size,
                                         .memory = std::move(memory),
                                         .disk = std::move(disk),
                                         .written_end = static_cast<uint32_t>(size)});
  CHECK(is_new);
  return entry->second;
}

bool Ledger::is_all_on_disk() const {
  const auto has_memory = [](const auto& entry) { return entry.second.slab != nullptr; };
  const auto is_on_disk = [](const auto& entry) {
    return !entry.second.memory || entry.second.may_leave_memory();
  };
  return std::ranges::none_of(kept_, has_memory) &&
         std::ranges::all_of(tenants_, [&](const auto& entry) {
           return std::ranges::all_of(entry.second.slabs, is_on_disk);
         });
}

void Ledger::erase_records() {
  for_each_slab([](Slab& slab) {
    if (slab.record) {
      std::exchange(slab.record, nullptr)->erase();
    }
  });
  for (auto& [record, kept] : std::exchange(kept_, {})) {
    kept.record->erase();
  }
}

}  // namespace spillway
