#pragma once

#include "pager/shared/shared_objects.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// Paging makes resident pages that the program would not have without it: zeros that were filled in
// for a read or ahead of a write, and a copy for each forked child that fetches a page which they
// all share. This estimates their bytes from a sample of the pages' contents, and errs upwards. It
// takes some milliseconds. Call it without a LayoutLock.
uint64_t surplus_resident_bytes(const SpaceRegistry& registry, const SharedObjects& shared);

}  // namespace spillway::pager
