#pragma once

#include "pager/eviction/exit_pages.h"
#include "pager/faults/page_in_path.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// Fetches back the robust mutexes that the process holds. No sweep takes one knowingly, but a
// thread can lock one between the sweep's look and its move. Call it after each sweep, without the
// space's lock.
void fetch_held_mutexes(const PageInPath& path, ExitPages& exit_pages,
                        const SpaceRegistry::Pointer& space, const Helper& helper);

}  // namespace spillway::pager
