#pragma once

#include <cstdint>

namespace spillway {

// Memory of its own host that a container may keep resident beyond its limit. In bytes.
struct LocalLoan {
  uint64_t wanted = 0;
  uint64_t held = 0;  // By how much the cgroup's limit is raised, or is about to be.
  uint64_t used = 0;  // The part of that which is resident.

  bool operator==(const LocalLoan&) const = default;
};

// All of one host's local loans. control/figures.h describes each.
struct LocalLoanStats {
  uint64_t offer_bytes = 0;
  uint64_t lent_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t overdue_bytes = 0;
  uint64_t late_returns = 0;
  uint64_t return_bytes_per_second = 0;
};

}  // namespace spillway
