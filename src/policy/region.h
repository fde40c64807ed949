#pragma once

#include <array>
#include <cstdint>

#include "base/size.h"
#include "policy/knob.h"

namespace spillway::policy {

// Memory is moved in chunks, and kept track of in regions. Both are aligned. A region is what one
// page table or one huge page maps.
constexpr size_t kChunkPages = 16;
constexpr size_t kRegionChunks = 32;
constexpr size_t kRegionPages = kRegionChunks * kChunkPages;
constexpr uint64_t kChunkBytes = kChunkPages * kPageSize;
constexpr uint64_t kRegionBytes = kRegionChunks * kChunkBytes;

// A bit for each page of each chunk of a region.
using RegionPages = std::array<uint16_t, kRegionChunks>;
// A bit for each chunk of a region.
using ChunkSet = uint32_t;
constexpr ChunkSet kAllChunks = ~ChunkSet{0};

}  // namespace spillway::policy
