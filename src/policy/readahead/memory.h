#pragma once

#include <sys/types.h>

#include "container/range.h"
#include "policy/readahead/fault.h"
#include "policy/readahead/unused_pages.h"
#include "policy/region.h"

namespace spillway::policy {

// The memory of other processes. Nothing that can be done to it here changes a byte, and a request
// may be carried out later or never.
class Memory {
 public:
  virtual ~Memory() = default;

  // Those of a region near a fault that are in swap, or have come from there and are still unused.
  virtual RegionPages swapped_pages(const Fault& near, uintptr_t region_start) = 0;
  // Starts to read what is in swap of that range, beginning nearest to `fault`.
  virtual void fetch(pid_t process, Range range, uintptr_t fault) = 0;
  // Lets those that are still unused leave like any others.
  virtual void give_up(const FetchedPages& fetched) = 0;
};

}  // namespace spillway::policy
