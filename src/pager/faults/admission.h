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

// Takes room under the limit for a transfer. One that eviction itself depends on gets it even if
// there is none. Unless refused, the caller must MemoryBudget::settle() it. Call it without the
// space's lock.
Admission find_room(const PageInPath& path, const Transfer& transfer, Duration patience);

}  // namespace spillway::pager
