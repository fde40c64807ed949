#pragma once

#include "pager/accounting/counters.h"
#include "pager/accounting/memory_budget.h"
#include "pager/eviction/exit_pages.h"
#include "pager/eviction/splices.h"
#include "pager/pages/backing_store.h"
#include "pager/pages/trace.h"
#include "pager/pages/twins.h"

namespace spillway::pager {

// What it takes to get a page out of a process. Every part is thread-safe.
struct PageOutPath {
  MemoryBudget& budget;
  BackingStore& backing;
  ExitPages& exit_pages;
  Counters& counters;
  Trace& trace;
  Twins& twins;
  Splices& splices;
};

}  // namespace spillway::pager
