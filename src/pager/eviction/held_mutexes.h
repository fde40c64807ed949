#pragma once

#include "pager/eviction/exit_pages.h"
#include "pager/faults/page_in_path.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// Pages in those of `pages` that are out, whether or not there is room. Call it without the
// LayoutLock.
void fetch_back(const PageInPath& path, const SpaceRegistry::Pointer& space, uintptr_t base,
                const PageSet& pages);

// Pages in what ExitPages has found too late. None is evicted knowingly, but a thread can lock a
// mutex just before its page is moved. Call it after each RegionReclaim, without the LayoutLock.
void fetch_held_mutexes(const PageInPath& path, ExitPages& exit_pages,
                        const SpaceRegistry::Pointer& space, const InjectedContext& injected);

}  // namespace spillway::pager
