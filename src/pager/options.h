#pragma once

#include "os/fd.h"
#include "pager/process/helper/call_ban.h"

namespace spillway::pager {

// The risks that the operator has chosen to take.
struct UnsafeOptions {
  // Lets `attach` page a process that has a ring, and lifts the restrictions on new rings; it also
  // saved 1 ms of each start. Off because a guard that is installed through a ring leaves stale
  // pages. Turn it on for a program that needs its ring and never sends MADV_GUARD_INSTALL that
  // way. See journal/restricted-rings.md.
  bool trust_io_uring = false;
  // Gives a core dump where the pager could not complete one, as into a pipe. There is no gain to
  // measure. Off because such a core has zeros for what was paged out. Turn it on when a stack
  // trace is worth more than a true heap. See journal/what-the-kernel-does-not-tell.md.
  bool partial_cores = false;

  call_ban::Rings rings() const {
    return trust_io_uring ? call_ban::Rings::kTrusted : call_ban::Rings::kDenied;
  }
};

// For studying a program or the policy.
struct DebugOptions {
  // Records every fault, page-in and eviction. Off because it only serves a study, and its cost was
  // not measured. Turn it on to replay a program against other policies. See journal/bound.md.
  Fd trace;
  // Bring in only the page that faulted, so that the faults show which pages the program uses.
  // Off because most programs need read-ahead, though one that did not finish in 90 s with it took
  // 55 s without. Turn it on with `trace`. See journal/bound.md.
  bool demand_only = false;
};

}  // namespace spillway::pager
