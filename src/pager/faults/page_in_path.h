#pragma once

#include "pager/accounting/counters.h"
#include "pager/accounting/last_faults.h"
#include "pager/accounting/memory_budget.h"
#include "pager/pages/backing_store.h"
#include "pager/pages/trace.h"
#include "pager/shared/shared_objects.h"

namespace spillway::pager {

// What it takes to bring a page into a process. Every part is thread-safe.
struct PageInPath {
  MemoryBudget& budget;
  BackingStore& backing;
  Counters& counters;
  LastFaults& last_faults;
  Trace& trace;
  SharedObjects& shared;
};

}  // namespace spillway::pager
