#pragma once

#include <memory>

#include "os/file.h"
#include "policy/advice_queue.h"
#include "policy/readahead/memory.h"

namespace spillway::policy {

// That of one cgroup's processes, through /proc/PID/pagemap and process_madvise. Calls must not
// overlap, and the queue must outlive this object.
class ProcessMemory : public Memory {
 public:
  ProcessMemory(Path cgroup, AdviceQueue& fetches);

  // See Pressure.
  void set_soft_limit(uint64_t bytes);

  // It waits while the process changes its mappings.
  RegionPages swapped_pages(const Fault& near, uintptr_t region_start) override;
  void fetch(pid_t process, Range range, uintptr_t fault) override;
  void give_up(const FetchedPages& fetched) override;

 private:
  struct Fetcher;

  const std::shared_ptr<Fetcher> fetcher_;
  AdviceQueue& fetches_;
};

}  // namespace spillway::policy
