#pragma once

#include "pager/spaces/paged_space.h"

// A process that is killed inside mremap() takes its event along, and another may share its memory.
// That shows only as markers where the map has no page, and pages where there is no mapping.
namespace spillway::pager {

// For pages that are about to be filled with zeros. It needs no lock.
bool has_markers(const ProcessHandle& process, Range range);

// Accounts for the markers in this region that the map does not know: it follows the move that has
// brought them, or removes them if there was none. It takes the LayoutLock. True if
// they stand for zeros.
bool explain_markers(PagedSpace& space, uintptr_t base);

}  // namespace spillway::pager
