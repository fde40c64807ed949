#pragma once

#include "pager/services/backing.h"
#include "pager/services/core_ban.h"
#include "pager/services/exit_pages.h"
#include "pager/services/last_faults.h"
#include "pager/services/leeway.h"
#include "pager/services/room.h"
#include "pager/services/tally.h"
#include "pager/spaces/address_spaces.h"

namespace spillway::pager {

// What all of a pager's threads work on. Every part is thread-safe.
struct Services {
  Services(const Cgroup& container, uint64_t limit, EventLoop& loop, PageStore& store,
           Leeway their_leeway, Study study)
      : cgroup(container),
        leeway(their_leeway),
        demand_only(study.demand_only),
        trace(std::move(study.trace)),
        room(container, limit),
        backing(loop, store),
        spaces(container, tracer, backing.slots(), trace) {}

  const Cgroup& cgroup;
  const Leeway leeway;
  const bool demand_only;
  Trace trace;
  Tally tally;
  LastFaults last_faults;
  Room room;
  Backing backing;
  Tracer tracer;
  AddressSpaces spaces;
  CoreBan core_ban{cgroup, spaces};
  ExitPages exit_pages;
  // What the latest evictions have achieved, and so what making room for a page is likely to cost.
  std::atomic<Payoff> eviction_payoff = 0;
  std::atomic<uint64_t> bytes_out = 0;  // When the regions were last ranked.
};

}  // namespace spillway::pager
