#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>

#include "base/result.h"
#include "pager/process/memory/fault_sample.h"

struct perf_event_mmap_page;

namespace spillway {

// The addresses at which one thread takes page faults, as the kernel's performance counters write
// them to shared memory. Asking costs no system call and, unlike reading a userfaultfd, changes
// nothing. It is only a hint: most faults are the kernel's own to serve, and some are not reported.
class FaultRing {
 public:
  // The first on a machine takes tens of milliseconds; others, while it is open, microseconds.
  static Result<FaultRing> open(pid_t thread);

  // The thread's latest fault, if it has taken any since the last call.
  std::optional<FaultSample> latest();
  bool has_news() const;

 private:
  struct Unmap {
    void operator()(const perf_event_mmap_page* ring) const;
  };

  explicit FaultRing(const perf_event_mmap_page* ring) : ring_(ring) {}

  std::unique_ptr<const perf_event_mmap_page, Unmap> ring_;
  uint64_t seen_ = 0;
};

}  // namespace spillway
