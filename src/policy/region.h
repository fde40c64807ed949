#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/bits.h"
#include "base/size.h"
#include "container/range.h"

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

// How many pages are in these chunks.
inline unsigned count_pages(const RegionPages& pages, ChunkSet chunks = kAllChunks) {
  unsigned count = 0;
  for (const unsigned chunk : SetBits(chunks)) {
    count += std::popcount(pages[chunk]);
  }
  return count;
}

// The chunks that have any.
inline ChunkSet chunks_with(const RegionPages& pages) {
  ChunkSet chunks = 0;
  for (size_t chunk = 0; chunk < kRegionChunks; ++chunk) {
    chunks |= static_cast<ChunkSet>(pages[chunk] != 0) << chunk;
  }
  return chunks;
}

// The addresses of these chunks of the region at `start`, in runs of up to `most`.
inline std::vector<Range> runs_of(ChunkSet chunks, uintptr_t start, unsigned most = kRegionChunks) {
  std::vector<Range> runs;
  for (uint64_t left = chunks; left != 0;) {
    const unsigned first = std::countr_zero(left);
    const unsigned count = std::min<unsigned>(std::countr_one(left >> first), most);
    left &= ~low_bits(first + count);
    runs.push_back(Range::of_pages(start + first * kChunkBytes, count * kChunkPages));
  }
  return runs;
}

}  // namespace spillway::policy
