#pragma once

#include <atomic>
#include <memory>

#include "container/cgroups/cgroup.h"

namespace spillway::monitor {

// Clears up after a job that has no process and no `run` any more. It reclaims the cgroup until its
// dead pages have given up their slots, and then removes it. A file that the job has left in swap
// keeps the cgroup, or else whoever read the file would be charged.
class EndedJob {
 public:
  // Call it now and then, until it returns true: the cgroup has then been removed. A passing thread
  // does the reclaiming, and only if `may_reclaim`.
  bool clear_up(const Cgroup& cgroup, bool may_reclaim);
  bool is_reclaiming() const { return *is_reclaiming_; }

 private:
  int reclaims_of_files_ = 0;
  const std::shared_ptr<std::atomic<bool>> is_reclaiming_ =
      std::make_shared<std::atomic<bool>>(false);
};

}  // namespace spillway::monitor
