#pragma once

#include <unordered_map>
#include <vector>

#include "base/clock.h"
#include "policy/mappings.h"
#include "policy/pagemap.h"

namespace spillway::policy {

// Tells where MADV_WILLNEED reads from swap, and so charges the pages' owner. In a mapping of an
// ordinary file it would read that file, and charge the agent. It keeps the mappings of a
// container's processes for a while. Calls must not overlap, and can wait as Pagemap's do.
class FetchableRanges {
 public:
  struct Found {
    std::vector<Range> ranges;
    bool is_shared_memory = false;  // Or else anonymous.
  };

  FetchableRanges();

  // The parts of `wanted` that are memory of the same kind as the page at `fault`. None, from then
  // on, once such a page is charged to the agent: the kernel charges a page whose cgroup has been
  // removed to whoever fetches it, and nothing tells those beforehand.
  Found find(pid_t process, const Pagemap& pagemap, uintptr_t fault, Range wanted);

 private:
  struct Known {
    std::vector<Mapping> mappings;
    Instant read_at{};
  };

  const std::vector<Mapping>& mappings_of(pid_t process, uintptr_t fault, bool has_file);

  ino_t agents_cgroup_ = 0;
  bool has_charged_agent_ = false;
  std::unordered_map<pid_t, Known> known_;
  Instant rest_until_{};
};

}  // namespace spillway::policy
