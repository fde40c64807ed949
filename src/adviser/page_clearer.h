#pragma once

#include <atomic>
#include <memory>

#include "os/file.h"

namespace spillway::adviser {

// A running fallocate() leaves the pages of a tmpfs file to be cleared at their first use, and the
// kernel swaps only those that have been. So while this exists, a thread follows the call and reads
// them through a mapping. That changes no byte of the file. It needs Linux 6.5, and cannot reach
// pages that lie past the file's end. No call waits for that thread.
class PageClearer {
 public:
  explicit PageClearer(const Path& file);

  uint64_t cleared_bytes() const { return *cleared_; }

 private:
  const std::shared_ptr<std::atomic<uint64_t>> cleared_;
};

}  // namespace spillway::adviser
