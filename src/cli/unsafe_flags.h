#pragma once

#include "cli/command.h"
#include "pager/options.h"

namespace spillway {

inline void add_unsafe_flags(Command& command, pager::UnsafeOptions& unsafe) {
  command.flag("--trust-io-uring", unsafe.trust_io_uring,
               "Allow io_uring, on your word that MADV_GUARD_INSTALL is never sent through it");
  command.flag("--partial-cores", unsafe.partial_cores,
               "Allow core dumps that cannot be completed, and have zeros for what is paged out");
}

}  // namespace spillway
