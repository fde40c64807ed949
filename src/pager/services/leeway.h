#pragma once

#include "container/helper/call_ban.h"

namespace spillway::pager {

// The risks that the operator has chosen to take.
struct Leeway {
  bool trust_io_uring = false;
  bool partial_cores = false;

  call_ban::Rings rings() const {
    return trust_io_uring ? call_ban::Rings::kTrusted : call_ban::Rings::kDenied;
  }
};

}  // namespace spillway::pager
