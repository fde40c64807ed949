#pragma once

#include "policy/eviction/region_sample.h"

namespace spillway::policy {

// What to ask of the kernel for some adjacent regions of one process.
struct Advice {
  enum class Kind : uint8_t {
    kClear,  // The accessed bits.
    kSplit,  // A huge page that we joined, and that has not left after all.
    kPageOut,
    kPageOutHuge,
    kJoinAndPageOut,
  };

  Kind kind = Kind::kClear;
  RegionId first;
  unsigned regions = 1;  // More only for kClear.
  ChunkSet chunks = kAllChunks;
  uint64_t freed_bytes = 0;  // Zero unless it pages out.
  bool needs_writing = false;
  uint64_t joined_frame = 0;  // Only for kSplit: the first of that huge page.
};

}  // namespace spillway::policy
