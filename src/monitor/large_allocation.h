#pragma once

#include <map>

#include "container/cgroups/cgroup.h"
#include "limits/usage.h"

namespace spillway::monitor {

// The kernel swaps no page of a fallocate() that is still running, and fails the call if reclaim
// meets many. ZGC makes its whole initial heap in one. So a resident size must yield to such a
// call. It shows as a memfd or tmpfs file that gains pages while its size and its times stay as
// they are. So does one that is filled through a mapping, but that takes a fault for each page.
class LargeAllocation {
 public:
  // Whether one call has by now allocated `large` bytes, and goes on. It looks at the container's
  // open files only while it gains shared memory that is neither mapped nor due to faults.
  bool is_under_way(const Cgroup& cgroup, const limits::Usage& usage, uint64_t large, Instant now);

 private:
  struct File {
    std::array<uint64_t, 3> size_and_time{};
    uint64_t bytes_before_call = 0;
    uint64_t bytes = 0;
  };
  using Files = std::map<std::pair<uint32_t, uint64_t>, File>;  // By device and inode.

  void read_files_of(pid_t process, const Files& earlier, uint64_t growth);

  int64_t unmapped_shared_ = 0;
  int64_t unfaulted_shared_ = 0;
  Instant grew_at_{};
  Files files_;
};

}  // namespace spillway::monitor
