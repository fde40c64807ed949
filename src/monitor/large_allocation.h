#pragma once

#include <map>

#include "container/cgroups/cgroup.h"
#include "limits/usage.h"

namespace spillway::monitor {

// The kernel swaps no page of a fallocate() that is still running, and fails the call if reclaim
// meets many. ZGC makes its whole initial heap in one. So a resident size must yield to such a
// call. It shows as a memfd or tmpfs file that gains pages while its size and its times stay as
// they are. So does one that is filled through a mapping. But a call also needs a caller: a thread
// that has the file open, is busy, and takes no faults meanwhile.
class LargeAllocation {
 public:
  // Whether one call has by now allocated `large` bytes, and goes on. It looks at the container's
  // open files only while its unmapped shared memory grows, and can then take a millisecond more.
  bool is_under_way(const Cgroup& cgroup, const limits::Usage& usage, uint64_t large, Instant now);

 private:
  static constexpr uint64_t kNoBusyThread = UINT64_MAX;

  struct File {
    std::array<uint64_t, 3> size_and_time{};
    uint64_t bytes_before_call = 0;
    uint64_t bytes = 0;
    bool is_sparse = false;
    bool has_caller = false;
    // Since the last reading:
    uint64_t gain = 0;
    uint64_t fewest_faults = kNoBusyThread;  // Of any busy thread that has it open.
  };
  using FileId = std::pair<uint32_t, uint64_t>;  // Its device and inode.
  using Files = std::map<FileId, File>;
  using Faults = std::map<pid_t, uint64_t>;  // By thread.

  void read_files(const Cgroup& cgroup, uint64_t growth);
  File* read_file(const Path& descriptor, const Files& earlier, uint64_t growth);
  uint64_t read_fewest_faults(pid_t process, const Faults& earlier);

  int64_t unmapped_shared_ = 0;
  Instant grew_at_{};
  Files files_;
  Faults faults_;
};

}  // namespace spillway::monitor
