#pragma once

#include <cstdint>
#include <functional>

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

// The host's agent, as a pager that wants a local loan sees it. Thread-safe.
class LocalLender {
 public:
  // Told how much the container may hold from now on: zero while the agent is away. It must neither
  // block nor call the lender.
  using Listener = std::function<void(uint64_t granted)>;

  // Once this returns, the previous listener is not called again.
  virtual void listen(Listener listener) = 0;
  virtual void report_loan(const LocalLoan& loan) = 0;

 protected:
  ~LocalLender() = default;
};

}  // namespace spillway
