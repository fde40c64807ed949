#pragma once

#include <memory>

#include "os/file.h"
#include "readahead/advice_queue.h"
#include "readahead/memory.h"

namespace spillway::readahead {

// That of one cgroup's processes, through /proc/PID/pagemap and process_madvise. Calls must not
// overlap, and the queues must outlive this object.
class ProcessMemory : public Memory {
 public:
  ProcessMemory(Path cgroup, AdviceQueue& fetches, AdviceQueue& evictions);

  // See Pressure.
  void set_soft_limit(uint64_t bytes);

  // It waits while the process changes its mappings.
  RegionPages swapped_pages(const Fault& near, uintptr_t region_start) override;
  void fetch(pid_t process, Range range, uintptr_t fault) override;
  void evict(pid_t process, Range range) override;

 private:
  struct Fetcher;

  const std::shared_ptr<Fetcher> fetcher_;
  AdviceQueue& fetches_;
  AdviceQueue& evictions_;
};

}  // namespace spillway::readahead
