#pragma once

#include <memory>

#include "os/file.h"
#include "policy/advice_queue.h"
#include "policy/readahead/fetchable_ranges.h"
#include "policy/readahead/memory.h"
#include "policy/soft_limit.h"

namespace spillway::policy {

// That of one cgroup's processes, through /proc/PID/pagemap and process_madvise. Calls must not
// overlap, and the queue must outlive this object.
class ProcessMemory : public Memory {
 public:
  ProcessMemory(Path cgroup, AdviceQueue& fetches);

  void follow(const Pressure& pressure) { limit_->follow(pressure); }

  // These two wait while the process changes its mappings.
  RegionPages swapped_pages(const Fault& near, uintptr_t region_start) override;
  void fetch(pid_t process, Range range, uintptr_t fault) override;
  void give_up(const FetchedPages& fetched) override;

 private:
  const std::shared_ptr<SoftLimit> limit_;  // The fetches may outlive this object.
  AdviceQueue& fetches_;
  FetchableRanges fetchable_;
};

}  // namespace spillway::policy
