#pragma once

#include <cstdint>

namespace spillway::pager {

// A program's progress through memory in one direction: see Sequential.
struct Run {
  uintptr_t position = 0;  // The latest fault.
  uintptr_t frontier = 0;  // The first page that has not been sent for.
  uintptr_t marker = 0;
  uint32_t last_fault = 0;  // By the count of the process's faults.
  uint32_t offer = 0;       // Under which other threads may take it over, or zero.
  uint16_t proven = 0;      // The length that it had outlasted at that fault.
  uint16_t length = 0;      // With what has been sent for since.
  int8_t direction = 0;     // Zero for none.
  bool observable = false;  // Whether a fault at the frontier would follow the last page fetched.
};

}  // namespace spillway::pager
