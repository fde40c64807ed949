#pragma once

#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "os/fd.h"
#include "policy/readahead/fault.h"

struct perf_event_mmap_page;

namespace spillway::policy {

// The host's page faults, from the kernel's software counters: each major one, and a sample of the
// minor ones. Faults that are not taken in time are dropped. Calls must not overlap.
class FaultFeed {
 public:
  // Needs CAP_PERFMON. It takes up to some tens of milliseconds, and so does closing.
  static Result<FaultFeed> open();

  // Those since the last call, in order for each processor. Only a major fault ends the wait early.
  const std::vector<Fault>& take(Duration patience);

 private:
  struct Unmap {
    void operator()(perf_event_mmap_page* ring) const;
  };
  struct Processor {
    Fd major_faults;
    Fd minor_faults;
    std::unique_ptr<perf_event_mmap_page, Unmap> ring;  // Of both.
  };

  Status add_processor(int number);
  void drain(perf_event_mmap_page& ring);

  Fd poller_;
  std::vector<Processor> processors_;
  std::vector<Fault> faults_;
};

}  // namespace spillway::policy
