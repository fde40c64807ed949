#pragma once

#include <map>

#include "container/cgroups/oom_shield.h"
#include "pager/limit/process_scanner.h"

namespace spillway::pager {

// Stops the container's processes with ptrace when they grow faster than the ProcessScanner can
// follow, or than pages can leave. Not thread-safe.
class Throttle {
 public:
  Throttle(const Cgroup& cgroup, MemoryBudget& budget, Tracer& tracer, Counters& counters,
           const ProcessScanner& scanner)
      : cgroup_(cgroup), budget_(budget), tracer_(tracer), counters_(counters), scanner_(scanner) {}

  // Applies or releases the throttle, as this reading demands.
  void consider(const MemoryBudget::Reading& reading, Instant now);
  void release();

  bool applied() const { return !stops_.empty(); }
  // Whether the container has grown by so much since the last scan that another is due at once.
  bool scan_overdue(const MemoryBudget::Reading& reading) const;

 private:
  // Growth that did not pass through the pager.
  struct Growth {
    uint64_t scan = 0;  // The first scan that will see it.
    Instant since;
    int64_t bytes = 0;
  };

  void note_growth(const MemoryBudget::Reading& reading, Instant now);
  bool growth_outruns_scans(const MemoryBudget::Reading& reading) const;
  void hold_at_limit(const MemoryBudget::Reading& reading);
  void raise_shield();
  void stop_growing_processes(const MemoryBudget::Reading& reading);

  const Cgroup& cgroup_;
  MemoryBudget& budget_;
  Tracer& tracer_;
  Counters& counters_;
  const ProcessScanner& scanner_;

  std::optional<MemoryBudget::Reading> previous_;
  std::vector<Growth> growth_;
  int64_t unseen_growth_ = 0;

  std::map<pid_t, uint64_t> page_faults_;
  std::map<pid_t, Tracer::PtraceStop> stops_;
  std::optional<OomShield> shield_;
  uint64_t awaited_scan_ = 0;
};

}  // namespace spillway::pager
