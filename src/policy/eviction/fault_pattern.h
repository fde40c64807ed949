#pragma once

#include <cstdint>

namespace spillway::policy {

// Tells from a container's counters how it faults. It makes no system call.
class FaultPattern {
 public:
  // Since the container began.
  struct Counts {
    uint64_t major_faults = 0;
    uint64_t pages_in = 0;
  };

  void follow(const Counts& counts);

  // Its pages come back one or two at a time. The kernel's lists then choose better than chunks
  // can.
  bool is_sparse() const { return is_sparse_; }

 private:
  Counts judged_;
  int votes_for_change_ = 0;
  bool is_sparse_ = false;
};

}  // namespace spillway::policy
