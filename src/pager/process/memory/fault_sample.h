#pragma once

#include <array>
#include <cstdint>

namespace spillway {

// Where a thread faulted, and what it held at the time.
struct FaultSample {
  uintptr_t stack() const { return registers[7]; }

  uintptr_t address = 0;
  std::array<uint64_t, 16> registers{};  // The general ones, in the kernel's order.
};

}  // namespace spillway
