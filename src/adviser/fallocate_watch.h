#pragma once

#include <map>

#include "adviser/usage.h"
#include "base/clock.h"
#include "container/cgroups/cgroup.h"

namespace spillway::adviser {

// Tells whether a container is in a large fallocate() of a memfd or a tmpfs file. The kernel swaps
// no page of such a call until it returns, and fails the call if reclaim finds nothing else.
// It must never open a job's file: see journal/bug-370-one-large-fallocate.md.
class FallocateWatch {
 public:
  // How much room the calls need beside what is locked, so that none fails; zero if none is in
  // danger. It makes no system call unless shared memory that nobody has mapped is growing.
  // Otherwise the calling thread may visit the processors on which the container's threads run.
  uint64_t room_needed(const Cgroup& cgroup, const Usage& usage, uint64_t limit);

 private:
  using FileId = std::pair<dev_t, ino_t>;

  // Its times are those of the calendar.
  struct SharedFile {
    Duration changed_at{};  // The end of each call sets it.
    Duration read_at{};
    uint64_t bytes = 0;
    uint64_t bytes_of_call = 0;
  };

  void read_files(pid_t caller, FileId& growing);
  uint64_t size_of_calls();

  std::map<FileId, SharedFile> files_;  // Those that callers have had open.
  std::map<pid_t, FileId> callers_;     // Threads, and the file of each that last grew most.
  FileId last_grown_;  // It stands for a new caller's, whose sibling may have been read first.
  uint64_t needed_before_ = 0;
  int64_t least_unmapped_ = 0;  // Since the last search.
};

}  // namespace spillway::adviser
