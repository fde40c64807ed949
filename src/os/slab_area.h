#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "env/disk.h"
#include "os/slot_map.h"

namespace spillway {

// A slab's part of a file, and the blocking side of a DiskSlab. Only its worker may use it.
class SlabArea {
 public:
  using Extents = std::span<const Extent>;

  SlabArea(FilePlace place, uint64_t size) : place_(place), size_(size) {}

  // Before anything is read or written.
  void move_to(uint64_t position) { place_.position = position; }

  static bool can_gather(uint64_t size);
  // From now on pages lie wherever a SlotMap puts them, here or in as much room again there.
  // `slots` is empty, or what slots() gave in an earlier process.
  void gather_into(uint64_t spare_position, std::vector<uint16_t> slots = {});
  std::vector<uint16_t> slots() const { return map_ ? map_->slots() : std::vector<uint16_t>(); }

  Status read(Extents extents, MutableBytes data) const;
  Status write(Extents extents, Bytes data) const;
  // The memory may go as soon as `wanted` is false, so that is asked after each copy.
  Status save(Extents extents, Bytes memory, const std::atomic<bool>& wanted);

 private:
  uint64_t position_of_slot(uint32_t slot) const;
  Status save_in_place(Extents extents, Bytes memory, const std::atomic<bool>& wanted) const;
  Status save_gathered(Extents extents, Bytes memory, const std::atomic<bool>& wanted);

  FilePlace place_;
  uint64_t size_;
  uint64_t spare_position_ = 0;
  std::optional<SlotMap> map_;
};

}  // namespace spillway
