#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace spillway {

// Where a slab's pages lie on disk, if it has twice as many slots there as it has pages.
//
// Pages that are scattered over the slab can then be saved with few, large writes: they go to the
// free slots of the emptiest segment, which is written along with the pages that it already had.
// Half of all slots are free, so at least half of that segment is. Nothing needs cleaning up.
class SlotMap {
 public:
  static constexpr uint32_t kSegmentSlots = 128;
  static constexpr uint32_t kMaxPages = 32768;
  static constexpr uint32_t kNoPage = UINT32_MAX;

  // One write, from the start of a segment.
  struct Write {
    uint32_t first_slot;
    std::vector<uint32_t> pages;  // For each slot.
    size_t newcomers;             // How many of the pages to be saved are among them.
  };

  // Each page starts in the slot of its own number. They must fill whole segments.
  explicit SlotMap(uint32_t pages);
  // Takes up where another left off.
  explicit SlotMap(std::vector<uint16_t> slots);

  const std::vector<uint16_t>& slots() const { return slots_; }
  uint32_t slot_of(uint32_t page) const { return slots_[page]; }
  // Finds slots for the first of these pages, as many as fit. The write covers `least_slots` or
  // more.
  Write plan(std::span<const uint32_t> pages, size_t least_slots) const;
  // Call it when that has been written. Until then the pages' old slots are theirs.
  void commit(const Write& write);

 private:
  std::vector<uint16_t> slots_;  // By page. It stays in memory when the slab is parked.
  std::vector<uint8_t> fill_;    // By segment.
};

}  // namespace spillway
