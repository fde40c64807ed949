#pragma once

#include <sys/types.h>

#include "policy/region.h"

namespace spillway::policy {

// What was fetched of one region, some time ago.
struct FetchedPages {
  pid_t process = 0;
  uintptr_t region_start = 0;
  RegionPages unseen{};  // Uses are sampled, so some of these have been used.
  ChunkSet used = 0;
};

// Maps those that still wait in the swap cache, as idle pages. No advice reaches a page that is not
// mapped, so the pages that nobody wants would be the only ones that never leave. It may wait for
// the swap device.
void map_unused(const FetchedPages& fetched);

}  // namespace spillway::policy
