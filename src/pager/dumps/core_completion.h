#pragma once

#include "pager/dumps/cores_in_memory.h"
#include "pager/pages/backing_store.h"
#include "pager/process/dumps/dump_hold.h"
#include "pager/shared/shared_objects.h"

namespace spillway::pager {

// Puts into the core whatever the kernel left out of it, and only then withdraws its warning. If
// anything is still missing, the core keeps the warning or is marked as invalid, and that is
// logged.
void complete_core(const HeldDump& dump, PagedSpace& space, SharedObjects& shared,
                   BackingStore& backing, CoresInMemory& in_memory);

}  // namespace spillway::pager
