#include "monitor/ended_job.h"

#include "engine/ending.h"
#include "os/swap_safety.h"

namespace spillway::monitor {

bool EndedJob::clear_up(const Cgroup& cgroup, bool may_reclaim) {
  if (*is_reclaiming_) {
    return false;  // The removal would wait for that.
  }
  const bool has_pages_in_swap = cgroup.has_pages_in_swap();  // First, in case it is being freed.
  if (!may_reclaim || !cgroup.has_unmapped_swap_cache()) {
    return !has_pages_in_swap && cgroup.remove(/*patience=*/0s);
  }
  if (cgroup.breakdown().writeback == 0) {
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
