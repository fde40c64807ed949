#pragma once

#include <cstdint>

#include "base/size.h"

namespace spillway::limits {

// What a cgroup is charged for, in bytes. It is exact, and takes microseconds to read.
struct Charges {
  uint64_t resident = 0;
  uint64_t swap = 0;  // On cgroup v2, also for the resident pages that have a copy there.
  // Cgroup v1 only: a thread sleeps because the kernel found no memory for it.
  bool has_oom_waiters = false;
  uint64_t throttlings = 0;  // Cgroup v2 only: how often it has been found past its memory.high.

  bool operator==(const Charges&) const = default;
};

// The kernel batches its counts, and the freeing of swap slots, by this much on each processor.
constexpr uint64_t kKernelCountBatch = 64 * kPageSize;

// What a cgroup's memory is used for, in bytes. It can be off by those batches, and is dearer to
// read.
struct Usage {
  uint64_t needed = 0;     // Resident or swapped, but for page cache.
  uint64_t swapped = 0;    // And not resident.
  uint64_t evictable = 0;  // Resident, and neither locked nor the kernel's own.
  // Those two. Pages that reclaim has in hand count neither here nor there.
  uint64_t unevictable = 0;
  uint64_t writeback = 0;
  uint64_t sockets = 0;  // Cgroup v2 only. A part of `unevictable`.
  // Its resident memfds and tmpfs files, less all that is mapped, of those or of other files.
  int64_t unmapped_shared = 0;
  // Two resident parts of `needed`. The kernel drops the first when it wants room: what was given
  // back by MADV_FREE, and caches of names and inodes. Cgroup v1 cannot tell those from the
  // kernel's other memory, so there it has all of that.
  uint64_t droppable = 0;
  // Pages on their way to or from swap, and the unmapped parts of huge pages. Only reclaim shows
  // which of them their process has freed.
  uint64_t in_transit = 0;
  // Since the cgroup was made:
  uint64_t paged_in = 0;
  uint64_t major_faults = 0;  // A count.

  // The total bounds this.
  uint64_t kept() const { return minus_or_zero(needed, droppable); }
};

}  // namespace spillway::limits
