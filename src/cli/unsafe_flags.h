#pragma once

#include "cli/command.h"
#include "pager/options.h"

namespace spillway {

inline void add_unsafe_flags(Command& command, pager::UnsafeOptions& unsafe) {
  command.flag(
      "--trust-io-uring", unsafe.trust_io_uring,
      "Leave io_uring unrestricted, on your word that no MADV_GUARD_INSTALL goes through it");
  command.flag("--partial-cores", unsafe.partial_cores,
               "Allow core dumps that cannot be completed, and have zeros for what is paged out");
}

}  // namespace spillway
