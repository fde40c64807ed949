#pragma once

#include <cstddef>
#include <memory>

#include "base/result.h"

namespace spillway::block {

struct UnmapBuffer {
  size_t size;
  void operator()(std::byte* start) const;
};
using LockedBuffer = std::unique_ptr<std::byte, UnmapBuffer>;

// If the kernel meets a page fault while it copies to or from a process that has just been killed,
// it fails the request instead of keeping it for the next server. So these pages are present from
// the start, and neither fork() nor NUMA balancing takes their permissions away.
Result<LockedBuffer> map_without_faults(size_t size);

}  // namespace spillway::block
