#pragma once

#include "pager/eviction/splices.h"
#include "pager/limit/churn_exemptions.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// How far attach() is to go, from least to most.
enum class AttachExtent : uint8_t {
  kIfForkedFromPaged,  // Only a forked child that has not called exec yet gets a helper.
  kHelper,
  kHelperAndMappings,  // Its mappings are registered too.
};

// Gives a stopped process a helper, and userfaultfds too unless it has inherited them. That takes a
// millisecond or two. An error's code is ESRCH if it has exited, ECANCELED if it needs no helper
// after all, and ENOMEM or ETIMEDOUT if another try may succeed. `listener` may be null.
Result<SpaceRegistry::Pointer> attach(pid_t process, const Tracer::PtraceStop& stop,
                                      SpaceRegistry& spaces, call_ban::Rings rings,
                                      CallListener* listener, Splices& splices,
                                      AttachExtent extent);

struct Registration {
  uint64_t found_bytes = 0;  // Of mappings that were not registered.
  bool complete = true;      // False if some may have been missed, as when the layout was changing.
};

// Registers whatever anonymous mappings are not registered yet, and puts their pages on the map. It
// leaves them alone while they come to no more than `negligible_bytes`: a heap that grows in small
// steps becomes a separate mapping for each time that it is registered. It also leaves alone those
// that `churn` exempts. Takes the LayoutLock.
Registration register_new_mappings(PagedSpace& space, uint64_t negligible_bytes,
                                   const ChurnExemptions& churn);

}  // namespace spillway::pager
