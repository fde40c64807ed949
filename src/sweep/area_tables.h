#pragma once

#include <sys/types.h>

#include <memory>
#include <span>

#include "sweep/kernel_memory.h"
#include "sweep/slot_reader.h"
#include "sweep/swap_layout.h"

namespace spillway::sweep {

// Reads the kernel's tables of one swap area, from one swapon until the next swapoff.
//
// The kernel keeps three accounts: an entry for each slot, a count for each cluster, and one for
// the area. A slot is called free only where they agree, so a kernel in which one of them has come
// to mean something else gives errors, not wrong answers.
//
// After an error with the code ENODEV, the area must be found again.
class AreaTables final : public SlotReader {
 public:
  // Picks the area of a block device among the addresses. It reads every cluster's count, which
  // takes milliseconds.
  static Result<std::unique_ptr<SlotReader>> find(const SwapLayout& layout,
                                                  const std::shared_ptr<KernelMemory>& memory,
                                                  std::span<const uint64_t> addresses,
                                                  dev_t device);

  Result<uint64_t> slots_in_use() override;
  Result<SlotSet> free_slots(uint64_t group) override;

 private:
  // What stays the same for as long as an area is on.
  struct Identity {
    uint64_t bdev = 0;
    uint64_t device = 0;
    uint64_t swap_file = 0;
    uint64_t slots = 0;
    uint64_t clusters = 0;
    uint64_t swap_map = 0;
    bool operator==(const Identity&) const = default;
  };
  struct Area {
    Identity identity;
    uint64_t flags;
    uint64_t in_use;
  };

  AreaTables(const SwapLayout& layout, std::shared_ptr<KernelMemory> memory, uint64_t address)
      : layout_(layout), memory_(std::move(memory)), address_(address) {}

  Result<Area> read_area();
  uint64_t count_in(std::span<const std::byte> cluster) const;
  Status compare_counts();
  Result<std::span<const std::byte>> read_cluster(uint64_t cluster);
  Result<SlotSet> free_in_cluster(uint64_t cluster);

  SwapLayout layout_;
  std::shared_ptr<KernelMemory> memory_;
  uint64_t address_;
  Identity identity_;
  bool compared_while_empty_ = false;  // Which shows nothing about the counts of an area in use.
  // One that counted slots which seemed free. No other is believed until it adds up again.
  std::optional<uint64_t> suspect_cluster_;
};

}  // namespace spillway::sweep
