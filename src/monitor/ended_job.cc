#include "monitor/ended_job.h"

#include "engine/ending.h"
#include "os/swap_safety.h"

namespace spillway::monitor {

bool EndedJob::clear_up(const Cgroup& cgroup, bool may_reclaim) {
  if (is_reclaiming()) {
    return false;  // The removal would wait for that.
  }
  const bool has_pages_in_swap = cgroup.has_pages_in_swap();  // First, in case it is being freed.
  if (!may_reclaim || !cgroup.has_unmapped_swap_cache()) {
    return !has_pages_in_swap && cgroup.remove(/*patience=*/0s);
  }
  // A reclaim cannot pick the dead pages. Mapped ones are of a process that was moved elsewhere, or
  // are about to be freed. Files may have a reader, whose read-ahead fills the swap cache anew.
  constexpr int kMostReclaimsOfFiles = 4;
  const MemoryBreakdown memory = cgroup.breakdown();
  if (memory.writeback == 0 && memory.anonymous == 0 &&
      (memory.shared == 0 || reclaims_of_files_ < kMostReclaimsOfFiles)) {
    reclaims_of_files_ += memory.shared != 0 ? 1 : 0;
    *is_reclaiming_ = true;
    start_thread_that_may_wait_for_swap("ended-job",
                                        [is_reclaiming = is_reclaiming_, path = cgroup.path(),
                                         version = cgroup.version(), usage = cgroup.usage()] {
                                          engine::reclaim_all(path, version, usage);
                                          *is_reclaiming = false;
                                        });
  }
  return false;
}

}  // namespace spillway::monitor
