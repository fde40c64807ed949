#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

#include "base/size.h"

namespace spillway {

// Addresses in another process, from `start` up to but not including `end`.
struct Range {
  uintptr_t start = 0;
  uintptr_t end = 0;

  static Range of_pages(uintptr_t start, uint64_t pages) {
    return {start, start + pages * kPageSize};
  }

  bool empty() const { return start >= end; }
  uint64_t bytes() const { return empty() ? 0 : end - start; }
  uint64_t pages() const { return bytes() / kPageSize; }
  bool contains(uintptr_t address) const { return start <= address && address < end; }
  bool covers(Range other) const { return start <= other.start && other.end <= end; }
  Range operator&(Range other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
  bool overlaps(Range other) const { return !(*this & other).empty(); }
  bool operator==(const Range&) const = default;
};

// With five levels of page tables, a program can ask for addresses above the usual 47 bits. We map
// nothing up there, and the kernel refuses to unmap what is beyond a process's addresses.
inline uintptr_t end_of_user_addresses() {
  const bool has_five_levels = ::syscall(SYS_munmap, uintptr_t{1} << 55, kPageSize) == 0;
  return (uintptr_t{1} << (has_five_levels ? 56 : 47)) - kPageSize;
}
inline const Range kUserAddresses{0, end_of_user_addresses()};

}  // namespace spillway
