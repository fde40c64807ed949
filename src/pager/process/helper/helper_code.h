#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/size.h"

// The program that a helper runs. It reads a list of system calls from descriptor 0, makes them,
// writes to descriptor 1, and starts again. It uses no stack and no library. When descriptor 0
// closes, the pager has died, and it kills its process.
namespace spillway::helper_code {

constexpr int kListDescriptor = 0;
constexpr int kDoneDescriptor = 1;

// The list is read into the memory that follows the page of code.
constexpr uint64_t kListOffset = kPageSize;
constexpr uint64_t kListBytes = 2 * kPageSize;

struct ListHeader {
  uint64_t count;  // At least one.
  uint64_t first_entry_address;
};

struct ListEntry {
  int64_t number_then_result;
  uint64_t arguments[6];
};

std::span<const std::byte> bytes();
// Whether this processor and kernel do.
bool has_protection_keys();
// Where in them a helper starts.
size_t entry_offset();
// Where in them a `syscall` instruction is.
size_t syscall_offset();

}  // namespace spillway::helper_code
