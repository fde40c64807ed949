#pragma once

#include "pager/accounting/memory_budget.h"

namespace spillway::pager {

// Decides when to keep more memory free than the reserve, so that new mappings can stay
// unregistered. The kernel fills those far more cheaply than the pager does, which pays where most
// are unmapped again at once, as the temporary arrays of a dataframe library are.
//
// It takes nothing from the limit's safety. Only the evictor aims higher, above the registration
// watermark; below that, mappings are registered as promptly as ever. Not thread-safe.
class MappingSlack {
 public:
  static constexpr Duration kLongestUnregistered = 250ms;

  // Takes a process's virtual size at one scan and at the next.
  void note_resize(uint64_t before, uint64_t after);
  // Call it after each scan. Returns the bytes that are wanted now.
  int64_t review(const MemoryBudget::Reading& reading, Instant now);

 private:
  int64_t unmapped_ = 0;
  Instant counting_since_{};
  Instant wanted_until_{};
};

}  // namespace spillway::pager
