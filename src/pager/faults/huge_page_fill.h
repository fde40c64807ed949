#pragma once

#include "pager/faults/page_in_path.h"
#include "pager/spaces/paged_space.h"

namespace spillway::pager {

// Serves a first touch with a huge page of zeros if the kernel would have, and wakes the thread.
//
// False if the fault has yet to be served. It waits only briefly for room and for the helper, since
// either may be waiting for this fault. Call it without any lock.
bool fill_with_huge_page(const PageInPath& path, PagedSpace& space,
                         const Userfaultfd::Fault& fault);

}  // namespace spillway::pager
