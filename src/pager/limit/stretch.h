#pragma once

#include <vector>

#include "pager/process/memory/memory_view.h"
#include "pager/process/memory/userfaultfd.h"

namespace spillway::pager {

// Anonymous mappings with nothing but holes between them.
struct Stretch {
  Range with_holes;  // From the foreign mapping below to the foreign mapping above.
  std::vector<Range> unregistered;
};

// The program may be resizing a mapping this very moment. Registering only the part that was seen
// would split it, and mremap() refuses a split mapping; so the holes around it go in too. False if
// some mapping that could be registered may have been missed.
bool register_with_holes(Stretch stretch, const Userfaultfd& faults, const MemoryView& view);

}  // namespace spillway::pager
