#pragma once

#include <sys/types.h>

#include "container/range.h"
#include "policy/readahead/fault.h"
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
  virtual bool has_ample_room() = 0;
  // Maps those of these fetched pages that are still unused. No advice reaches a page that is not
  // mapped, so they would stay while better pages leave. `used` are the chunks that were seen in use.
  virtual void map_unused(pid_t process, uintptr_t region_start, const RegionPages& fetched,
                          ChunkSet used) = 0;
};

}  // namespace spillway::policy
