#pragma once

#include <sys/types.h>

#include <array>

#include "container/range.h"
#include "readahead/fault.h"

namespace spillway::readahead {

// Memory is read ahead in chunks, and kept track of in regions. Both are aligned.
constexpr size_t kChunkPages = 16;
constexpr size_t kRegionChunks = 32;
constexpr uint64_t kChunkBytes = kChunkPages * kPageSize;
constexpr uint64_t kRegionBytes = kRegionChunks * kChunkBytes;

// A bit for each page of each chunk of a region.
using RegionPages = std::array<uint16_t, kRegionChunks>;

// The memory of other processes. Nothing that can be done to it here changes a byte, and a request
// may be carried out later or never.
class Memory {
 public:
  virtual ~Memory() = default;

  // Those of a region near a fault that are in swap, or have come from there and are still unused.
  virtual RegionPages swapped_pages(const Fault& near, uintptr_t region_start) = 0;
  // Starts to read what is in swap of that range, beginning nearest to `fault`.
  virtual void fetch(pid_t process, Range range, uintptr_t fault) = 0;
  virtual void evict(pid_t process, Range range) = 0;
};

}  // namespace spillway::readahead
