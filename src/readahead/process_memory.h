#pragma once

#include <memory>

#include "readahead/memory.h"

namespace spillway::readahead {

// The real thing: /proc/PID/pagemap, and a few threads that call process_madvise. Those may wait
// for the swap device for ever, and nobody waits for them. Calls must not overlap.
class ProcessMemory : public Memory {
 public:
  explicit ProcessMemory(size_t threads);
  ProcessMemory(const ProcessMemory&) = delete;
  ~ProcessMemory() override;

  // It waits while the process changes its mappings.
  RegionPages swapped_pages(const Fault& near, uintptr_t region_start) override;
  void fetch(pid_t process, Range range, uintptr_t fault) override;
  void evict(pid_t process, Range range) override;

 private:
  class Queue;
  const std::shared_ptr<Queue> fetches_;
  const std::shared_ptr<Queue> evictions_;
};

}  // namespace spillway::readahead
