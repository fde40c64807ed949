#pragma once

#include "pager/spaces/paged_space.h"

namespace spillway::pager {

// Registering a range takes in any mapping that appears in one of its holes just then. If that is
// one of a file, no page has been evicted from it, and the kernel must serve its faults. This gives
// the mapping at `page` back, and says whether it was such. Call it without the LayoutLock.
bool unregister_if_stray(PagedSpace& space, uintptr_t page);

}  // namespace spillway::pager
