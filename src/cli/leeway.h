#pragma once

#include "cli/command.h"
#include "pager/services/leeway.h"

namespace spillway {

inline void add_leeway_flags(Command& command, pager::Leeway& leeway) {
  command.flag("--trust-io-uring", leeway.trust_io_uring,
               "Allow io_uring, on your word that MADV_GUARD_INSTALL is never sent through it");
  command.flag("--partial-cores", leeway.partial_cores,
               "Allow core dumps that cannot be completed, and have zeros for what is paged out");
}

}  // namespace spillway
