#include "volume/stripe_record.h"

#include <algorithm>

namespace spillway {
namespace {

// The fixed part is one of these, and then a StoredMember for each member.
struct StoredStripe {
  uint32_t index;
  uint32_t rows;
  uint16_t data;
  uint16_t spare;
  uint32_t grade;  // Only the first release reads it: see grade_of().
};

struct StoredMember {
  Address donor;
  uint16_t is_remote;
  SlabId id;
  uint64_t size;
};

// That release's numbers for local disk alone, local disk and donors, and donors alone.
uint32_t grade_of(const StripeDescription& stripe) {
  if (std::ranges::all_of(stripe.members, [](const auto& one) { return one.donor.has_value(); })) {
    return 20;
  }
  return stripe.members.size() == 1 ? 0 : 15;
}

size_t words_for(size_t bits) {
  return (bits + 63) / 64;
}

uint64_t hash_of(size_t cell, const CellRecord& contents) {
  const auto word_at = [&contents](size_t offset) {
    uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const std::byte*>(&contents) + offset, sizeof word);
    return word;
  };
  return scramble(scramble(scramble(scramble(cell) ^ word_at(0)) ^ word_at(8)) ^ word_at(14));
}

std::optional<StripeDescription> decode_description(Bytes fixed) {
  const auto stripe = decode_front<StoredStripe>(fixed);
  std::vector<StoredMember> members;
  if (!stripe || !decode_list(fixed.subspan(sizeof *stripe), members) ||
      members.size() != size_t{stripe->data} + stripe->spare) {
    return std::nullopt;
  }
  StripeDescription description{stripe->index, stripe->rows, {stripe->data, stripe->spare}};
  for (const auto& [donor, is_remote, id, size] : members) {
    description.members.push_back({is_remote != 0 ? std::optional(donor) : std::nullopt, id, size});
  }
  return description;
}

}  // namespace

size_t StripeRecord::changing_size(size_t cell_count) {
  return sizeof(Totals) + words_for(cell_count) * sizeof(uint64_t) +
         cell_count * sizeof(CellRecord);
}

Status StripeRecord::write(StateStore& store, const std::string& name,
                           const StripeDescription& stripe, const StripeRecord* like) {
  std::vector<std::byte> fixed(sizeof(StoredStripe) + stripe.members.size() * sizeof(StoredMember));
  const StoredStripe stored{stripe.index, stripe.rows, static_cast<uint16_t>(stripe.shape.data),
                            static_cast<uint16_t>(stripe.shape.spare), grade_of(stripe)};
  auto next = std::ranges::copy(bytes_of(stored), fixed.begin()).out;
  for (const auto& [donor, id, size] : stripe.members) {
    const StoredMember member{donor.value_or(Address()), donor.has_value(), id, size};
    next = std::ranges::copy(bytes_of(member), next).out;
  }
  if (like != nullptr) {
    return StateFile::write(store, name, fixed, like->file_.changing());
  }
  std::vector<std::byte> changing(changing_size(stripe.cell_count()));
  std::ranges::copy(bytes_of(Totals{CheckedNumber()}), changing.begin());
  return StateFile::write(store, name, fixed, changing);
}

Result<StripeRecord> StripeRecord::open(StateStore& store, const std::string& name) {
  StripeRecord record;
  TRY_ASSIGN(record.file_, StateFile::open(store, name));
  std::optional<StripeDescription> description = decode_description(record.file_.fixed());
  const MutableBytes changing = record.file_.changing();
  if (!description || changing.size() != changing_size(description->cell_count())) {
    return damaged_state(name);
  }
  const size_t count = description->cell_count();
  record.description_ = *std::move(description);
  record.weight_ = scramble(record.description_.index) | 1;
  record.totals_ = reinterpret_cast<Totals*>(changing.data());
  record.live_ = {reinterpret_cast<uint64_t*>(record.totals_ + 1), words_for(count)};
  record.cells_ = {reinterpret_cast<CellRecord*>(std::to_address(record.live_.end())), count};

  bool all_exist = true;
  record.for_each_live([&](uint32_t cell) {
    all_exist &= cell < count;
    record.sum_when_opened_ += all_exist ? hash_of(cell, record.cells_[cell]) : 0;
  });
  if (!all_exist || !record.totals_->checksum.vouches_for(record.sum_when_opened_) ||
      !record.totals_->bad_members.is_sound()) {
    return damaged_state(name);
  }
  return record;
}

void StripeRecord::fill(size_t cell, const CellRecord& contents) {
  cells_[cell] = contents;
  flip(cell, hash_of(cell, contents));
}

void StripeRecord::vacate(size_t cell) {
  flip(cell, -hash_of(cell, cells_[cell]));
}

void StripeRecord::flip(size_t cell, uint64_t change_of_sum) {
  totals_->checksum.will_add(change_of_sum);
  all_cells_->will_add(change_of_sum * weight_);
  store_in_order(live_[cell / 64], live_[cell / 64] ^ bit(cell % 64));
  all_cells_->settle();
  totals_->checksum.settle();
}

}  // namespace spillway
