#pragma once

#include "pager/shared/shared_objects.h"
#include "pager/spaces/transfer.h"

namespace spillway::pager {

// What to bring in because of one fault.
struct FaultPlan {
  bool paged_out = false;          // Else it is a first touch.
  std::optional<Transfer> demand;  // None if the page is on its way already.
  std::vector<Transfer> ahead;     // Most urgent first.
  bool random = false;             // See Fetch::random.
};

// Asks the policy, and claims the pages that it names; without conditions, the faulting page alone.
// Gives nothing for a fault that is being served already. Takes the locks that it needs.
std::optional<FaultPlan> plan_for_fault(const std::shared_ptr<PagedSpace>& space,
                                        const Userfaultfd::Fault& fault,
                                        const std::optional<FetchPolicy::Conditions>& conditions,
                                        Slots& slots, const SharedObjects& objects);

}  // namespace spillway::pager
