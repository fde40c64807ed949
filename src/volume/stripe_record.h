#pragma once

#include <array>
#include <optional>
#include <vector>

#include "env/address.h"
#include "volume/protection.h"
#include "volume/seal.h"
#include "volume/state_file.h"

namespace spillway {

// Bit i stands for a stripe's i-th member.
using MemberMask = uint64_t;

// Which write of which page a cell holds.
struct [[gnu::packed]] CellRecord {
  PageNumber page;
  Seal seal;
};
static_assert(sizeof(CellRecord) == 22);

// What is settled when a stripe is made.
struct StripeDescription {
  struct Slab {
    std::optional<Address> donor;  // None for local disk.
    SlabId id;
    uint64_t size;
  };

  uint32_t index;
  uint32_t rows;
  Protection shape;
  std::vector<Slab> members;

  uint32_t cell_count() const { return rows * shape.data; }
};

// A stripe's file in the volume's state. It is the only copy of what the cells hold, and is sound
// after every instruction. Cells are numbered column after column.
class StripeRecord {
 public:
  // With the cells of `like`, or else with no live ones.
  static Status write(StateStore& store, const std::string& name, const StripeDescription& stripe,
                      const StripeRecord* like = nullptr);
  // Fails, and changes nothing, if any of it is damaged.
  static Result<StripeRecord> open(StateStore& store, const std::string& name);
  // Its part, when it was opened, in the checksum of all the volume's cells.
  uint64_t part_in_all_cells() const { return sum_when_opened_ * weight_; }
  // Ends whatever change an earlier process was killed in. It must come before the first change.
  // Later ones are counted in `all_cells` too, which must outlast them.
  void settle(SetChecksum& all_cells) {
    totals_->checksum.settle_on(sum_when_opened_);
    all_cells_ = &all_cells;
  }

  const StripeDescription& description() const { return description_; }
  uint64_t memory_bytes() const { return file_.size(); }

  bool is_live(size_t cell) const { return (live_[cell / 64] & bit(cell % 64)) != 0; }
  // Meaningful where they are live. They stay in place for as long as this record lasts.
  std::span<const CellRecord> cells() const { return cells_; }
  template <typename Visit>
  void for_each_live(Visit visit) const {
    for (size_t word = 0; word < live_.size(); ++word) {
      for (const unsigned i : SetBits(live_[word])) {
        visit(static_cast<uint32_t>(word * 64 + i));
      }
    }
  }

  void fill(size_t cell, const CellRecord& contents);
  void vacate(size_t cell);

  MemberMask damaged_members() const {
    return totals_->bad_members.value() & low_bits(kFirstMissingBit);
  }
  MemberMask missing_members() const { return totals_->bad_members.value() >> kFirstMissingBit; }
  void set_bad_members(MemberMask damaged, MemberMask missing) {
    totals_->bad_members.set(damaged | (missing << kFirstMissingBit));
  }

 private:
  static constexpr unsigned kFirstMissingBit = 16;
  static_assert(Protection::kMaxWidth <= kFirstMissingBit);

  struct Totals {
    CheckedNumber bad_members;
    SetChecksum checksum;  // Of the live cells.
  };

  static size_t changing_size(size_t cell_count);
  void flip(size_t cell, uint64_t change_of_sum);

  StateFile file_;
  StripeDescription description_{};
  uint64_t sum_when_opened_ = 0;
  uint64_t weight_ = 0;  // It tells this stripe's cells from another's.
  SetChecksum* all_cells_ = nullptr;
  // These lie in the file.
  Totals* totals_ = nullptr;
  std::span<uint64_t> live_;
  std::span<CellRecord> cells_;
};

}  // namespace spillway
