#pragma once

#include <spdlog/spdlog.h>

#include "pager/accounting/counters.h"
#include "pager/spaces/process_handle.h"

namespace spillway::pager {

// Counts and logs a page with no copy left, if `poison` says that it has put poison in its place.
inline void poison_lost_page(Counters& counters, const ProcessHandle& process, uintptr_t page,
                             const std::function<bool()>& poison) {
  // The poison can end the job, and have its report written, before this thread runs again.
  ++counters.lost;
  if (poison()) {
    spdlog::critical("page {:#x} of process {} is lost: no copy of it is left, so it raises SIGBUS",
                     page, process.pid());
  } else {
    --counters.lost;
  }
}

}  // namespace spillway::pager
