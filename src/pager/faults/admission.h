#pragma once

#include "pager/faults/page_in_path.h"
#include "pager/spaces/transfer.h"

namespace spillway::pager {

enum class Admission : uint8_t {
  kRefused,
  kGranted,
  // There is room for no more, so the system call that faulted must be made to fail.
  kGrantedToEndTheCall,
};

// Charges a transfer to the MemoryBudget. One that eviction itself depends on is granted even if
// there is no room. Unless it is refused, the caller must settle() it. Call it without the
// LayoutLock.
Admission find_room(const PageInPath& path, const Transfer& transfer, Duration patience);

}  // namespace spillway::pager
