#pragma once

#include "policy/eviction/region_sample.h"

namespace spillway::policy {

// What to ask of the kernel for some adjacent regions of one process.
struct Advice {
  enum class Kind : uint8_t {
    kClear,  // The accessed bits.
    kJoin,   // Into a huge page.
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

  bool joins() const { return kind == Kind::kJoin || kind == Kind::kJoinAndPageOut; }
};

}  // namespace spillway::policy
