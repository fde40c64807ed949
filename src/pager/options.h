#pragma once

#include "container/helper/call_ban.h"
#include "os/fd.h"

namespace spillway::pager {

// The risks that the operator has chosen to take.
struct UnsafeOptions {
  bool trust_io_uring = false;
  bool partial_cores = false;

  call_ban::Rings rings() const {
    return trust_io_uring ? call_ban::Rings::kTrusted : call_ban::Rings::kDenied;
  }
};

// For studying a program or the policy.
struct DebugOptions {
  Fd trace;
  // Bring in only the page that faulted, so that the faults show which pages the program uses.
  bool demand_only = false;
};

}  // namespace spillway::pager
