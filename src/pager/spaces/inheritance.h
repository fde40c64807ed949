#pragma once

#include "pager/spaces/outcome.h"

namespace spillway::pager {

// The parent's mappings that have MADV_WIPEONFORK or MADV_DONTFORK. It is slow, and seldom needed.
using NotInherited = std::function<RangeSet()>;

// The page map of a child that was forked before, after or among the changes of `outcome`, and has
// yet to run. Its own markers tell which of the changes it has, and what the fork has wiped. `map`
// is the parent's, as it was before the changes.
PageMap inherit(PageMap& map, const Outcome& outcome, PageTable& parent, PageTable& child,
                const NotInherited& not_inherited);

}  // namespace spillway::pager
