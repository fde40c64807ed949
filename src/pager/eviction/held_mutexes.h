#pragma once

#include "pager/eviction/exit_pages.h"
#include "pager/faults/page_in_path.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// Pages in the robust mutexes that the process holds (see ExitPages). None is evicted knowingly,
// but a thread can lock one just before its page is moved. Call it after each RegionReclaim,
// without the LayoutLock.
void fetch_held_mutexes(const PageInPath& path, ExitPages& exit_pages,
                        const SpaceRegistry::Pointer& space, const Helper& helper);

}  // namespace spillway::pager
