#pragma once

#include <cstddef>
#include <memory>

#include "base/result.h"
#include "base/size.h"

namespace spillway::block {

// For all the requests that one device can have in flight, on any transport.
constexpr size_t kLockedBufferBytes = 17 * kMiB;

struct UnmapBuffer {
  size_t size;
  void operator()(std::byte* start) const;
};
using LockedBuffer = std::unique_ptr<std::byte, UnmapBuffer>;

// If the kernel meets a page fault while it copies to or from a process that has just been killed,
// it fails the request instead of keeping it for the next server. So these pages are present from
// the start, and neither fork() nor NUMA balancing takes their permissions away.
// `size` is at most kLockedBufferBytes. Thread-safe.
Result<LockedBuffer> map_without_faults(size_t size);

// Does the work of that many later calls now, so that a process which takes devices over need
// neither find memory nor clear it while their requests wait.
Status reserve_locked_buffers(size_t count);

}  // namespace spillway::block
