#pragma once

#include <optional>
#include <set>

#include "os/file.h"

namespace spillway::adviser {

// A pod's cgroup is given the sum of its containers' limits, and the kernel kills there. This keeps
// it higher by what the totals of its paged containers add, so that each is held by its own cgroup.
// With none left, the pod has its owner's limit again. Call it after any change, from any process.
void fit_pod_limit(const Path& pod);
// Nothing unless that has raised it.
std::optional<uint64_t> own_limit_of_raised_pod(const Path& pod);
// Whether this is a pod that then has next to no limit, for a container that has no total.
bool is_lifted_for_a_homecoming(const Path& cgroup);

// Gives pods their limits back that could not have them when their last paged container ended: no
// agent ran, or the pod still held too much.
class RaisedPods {
 public:
  // Looks through all of the host's cgroups.
  void find_all();
  void add(const Path& pod) { pods_.insert(pod); }
  // Call it now and then.
  void refit();

 private:
  std::set<Path> pods_;
};

}  // namespace spillway::adviser
