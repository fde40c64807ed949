#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "container/range.h"

namespace spillway::policy {

// A line of /proc/PID/maps. The kernel chooses by the mapping, and not by its pages, what advice
// does: where there is a file, MADV_WILLNEED and MADV_COLLAPSE act on that file.
struct Mapping {
  Range range;
  dev_t device = 0;  // Of its file, if any. Shared memory of every kind has one.

  bool has_file() const { return device != 0; }
};

// Those that begin at or under `last`, in order. None if the process has ended. It waits while the
// process changes its mappings.
std::vector<Mapping> read_mappings(pid_t process, uintptr_t last = UINTPTR_MAX);

}  // namespace spillway::policy
