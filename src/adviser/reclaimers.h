#pragma once

#include <functional>
#include <future>
#include <memory>
#include <set>

#include "container/cgroups/cgroup.h"

namespace spillway::adviser {

// A few threads that do the kernel's reclaim for all of a host's containers, so that the
// containers' own threads need not. They wait for the swap device, perhaps for ever, and no caller
// ever waits for them. Calls must not overlap.
//
// Reclaim changes no setting of the cgroup, and ends as soon as this process is killed or stopped.
class Reclaimers {
 public:
  explicit Reclaimers(size_t threads);
  Reclaimers(const Reclaimers&) = delete;
  ~Reclaimers();

  // Up to this many threads reclaim from the cgroup, until told otherwise.
  void assign(const std::shared_ptr<const Cgroup>& cgroup, unsigned threads);
  // Stops the threads that are no longer wanted. While it returns true, call it every millisecond.
  bool supervise();

  // Has one of the threads do this first. It must use none of the process's descriptors.
  std::future<void> run(std::shared_ptr<const Cgroup> cgroup,
                        std::function<void(const Cgroup&)> task);
  // Writes a limit that the kernel may first have to reclaim for, and may refuse.
  std::future<void> lower_limit(std::shared_ptr<const Cgroup> cgroup, std::string file,
                                uint64_t bytes);

 private:
  struct Shared;
  const std::shared_ptr<Shared> shared_;
  // The threads have descriptors of their own, so none may be the last to hold a cgroup.
  std::set<std::shared_ptr<const Cgroup>> in_use_;
};

}  // namespace spillway::adviser
