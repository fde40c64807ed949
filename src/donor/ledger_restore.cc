// How the ledger takes up what an earlier donor has left, in memory and on the disk.

#include <spdlog/spdlog.h>

#include "donor/ledger.h"

namespace spillway {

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
  return {};
}

void Ledger::restore() {
  std::map<std::pair<Token, SlabId>, KeptSlab> on_disk;
  for (KeptSlab& kept : env_.disk.take_kept()) {
    const std::optional<SlabLabel> label = decode<SlabLabel>(kept.label);
    if (!label || on_disk.contains({label->token, label->id})) {
      kept.slab->erase();
    } else {
      Address& agent = tenant(label->token).agent;
      agent = decode<Address>(kept.note).value_or(agent);
      on_disk.emplace(std::pair(label->token, label->id), std::move(kept));
    }
  }
  for (auto& [record, kept] : std::exchange(kept_, {})) {
    const auto found = on_disk.find({record.label.token, record.label.id});
    const bool has_place = found != on_disk.end() && found->second.size == record.size;
    if (!kept.slab && !(has_place && record.disk_is_current)) {
      kept.record->erase();
      continue;
    }
    Slab& slab = add_kept(record.label, record.size, std::move(kept.slab),
                          has_place ? std::move(on_disk.extract(found).mapped().slab) : nullptr);
    slab.record = std::move(kept.record);
    slab.header = std::move(record.header);
    learn_agent(slab);
    if (!slab.memory) {
      slab.standing = record.is_torn ? Standing::kTorn : Standing::kParked;
    } else if (!has_place || !record.disk_is_current) {
      saver_.note_write(slab, std::array{Extent{0, record.size}});
    }
  }
  for (auto& [key, kept] : on_disk) {
    restore_torn(std::move(kept));
  }
  for_each_slab([this](Slab& slab) {
    if (slab.header.state == SlabState::kFilling) {
      release(slab);
    } else if (options_.has_disk) {
      find_disk_for(slab);
    }
  });
  wake_write_policy_();
  if (stats_.lent_bytes != 0) {
    spdlog::info("lending on the {} of slabs that the last agent has left in memory",
                 format_size(stats_.lent_bytes));
  }
  if (stats_.parked_bytes != 0) {
    spdlog::info("the disk has kept {} of slabs, for their borrowers to check and move",
                 format_size(stats_.parked_bytes));
  }
}

// Nobody knows whether it is current: a volume counts on it for nothing, and checks each page.
void Ledger::restore_torn(KeptSlab kept) {
  const SlabLabel label = decode<SlabLabel>(kept.label).value();
  if (tenant(label.token).find(label.id) != nullptr) {
    return kept.slab->erase();
  }
  Slab& slab = add_kept(label, kept.size, nullptr, std::move(kept.slab));
  slab.standing = Standing::kTorn;
  slab.header.clock = kLostClock;
  if (auto record = new_record()) {
    slab.record = *std::move(record);
    write_record(slab);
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

void Ledger::erase_records() {
  for_each_slab([](Slab& slab) {
    if (slab.record) {
      std::exchange(slab.record, nullptr)->erase();
    }
  });
  for (auto& [record, kept] : kept_) {
    if (record.disk_is_current) {
      kept.record->erase();
    }
  }
}

}  // namespace spillway
