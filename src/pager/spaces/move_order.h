#pragma once

#include "pager/spaces/changes.h"

namespace spillway::pager {

// Puts the moves into an order that takes the pages which were `marked` before them to where the
// page table has `markers` now. It makes no system call.
std::vector<Changes::Move> order_of_moves(const Changes& changes, const RangeSet& marked,
                                          const RangeSet& markers);

}  // namespace spillway::pager
