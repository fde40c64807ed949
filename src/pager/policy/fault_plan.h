#pragma once

#include "pager/spaces/transfer.h"

namespace spillway::pager {

// What to bring in because of one fault.
struct FaultPlan {
  Userfaultfd::Fault fault;
  std::optional<Transfer> demand;  // None if the thread should wait for read-ahead.
  std::vector<Transfer> ahead;     // Most urgent first.
  bool lone = false;  // It is for a page that is out, and belongs to no stream or stride.
};

// What bringing in more than the faulting page would cost just now.
struct Outlook {
  Payoff exchange;        // Of the pages that would be evicted to make room.
  size_t largest_window;  // In pages.
  Instant now;
};

// The read-ahead policy. It learns from the fault, and claims the pages that it names. Needs the
// space's lock.
FaultPlan plan_for_fault(const std::shared_ptr<AddressSpace>& space,
                         const Userfaultfd::Fault& fault, const Outlook& outlook, Slots& slots);

// The same without any read-ahead, for Study::demand_only.
FaultPlan plan_for_page_alone(const std::shared_ptr<AddressSpace>& space,
                              const Userfaultfd::Fault& fault, Instant now, Slots& slots);

}  // namespace spillway::pager
