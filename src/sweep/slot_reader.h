#pragma once

#include <bitset>
#include <cstdint>

#include "base/result.h"

namespace spillway::sweep {

// A slot is one page of a swap area. Slots are looked at in aligned groups.
constexpr uint64_t kGroupSlots = 512;
using SlotSet = std::bitset<kGroupSlots>;

// Tells which slots of one swap area the kernel has freed. Calls take microseconds, and must not
// overlap. All fail for an area that is not on. An error with the code EAGAIN is expected to pass.
class SlotReader {
 public:
  virtual ~SlotReader() = default;

  virtual Result<uint64_t> slots_in_use() = 0;
  // Each slot in the answer was free at some moment of this call.
  virtual Result<SlotSet> free_slots(uint64_t group) = 0;
};

}  // namespace spillway::sweep
