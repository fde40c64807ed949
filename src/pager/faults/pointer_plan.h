#pragma once

#include "pager/policy/pointer_walks.h"
#include "pager/spaces/transfer.h"

namespace spillway::pager {

// Claims the scattered pages that a thread is about to follow pointers to, if `walks` can tell.
// Call it without the LayoutLock.
std::vector<Transfer> plan_for_pointers(const std::shared_ptr<PagedSpace>& space,
                                        PointerWalks& walks, const FaultSample& fault,
                                        Slots& slots);

}  // namespace spillway::pager
