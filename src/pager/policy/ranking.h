#pragma once

#include <vector>

#include "pager/policy/heat.h"

namespace spillway::pager {

// How much of a region to evict.
enum class Extent : uint8_t {
  kSample,  // A few pages, to find out how cold the region is.
  kEasy,
  // The costly pages too: those shared with another process, and those that can be evicted only
  // while the process is stopped.
  kThorough,
};

// The replacement policy: one pass over all regions of a container, which picks the next victims.
class Ranking {
 public:
  struct Candidate {
    uint32_t process;  // The caller's own number for it.
    uintptr_t base;
    Extent extent = Extent::kEasy;
    float score = 0;
  };

  // What the page map says of a region, in pages.
  struct Counts {
    size_t resident;
    size_t clean;  // Resident, and still with the slot that they came from.
    size_t out;
  };

  // It updates `stats`, which lasts from one pass to the next.
  Ranking(EvictionStats& stats, size_t processes, bool faults_wait_for_room, Instant now)
      : stats_(stats),
        before_(stats),
        processes_(processes),
        hurried_(faults_wait_for_room),
        now_(now) {}

  void consider(Candidate region, Heat& heat, const Counts& counts);

  // These come after the last region, and give the best last.
  std::vector<Candidate> victims();
  std::vector<Candidate> to_sample(size_t most);
  uint64_t pages_out() const { return pages_out_; }

 private:
  EvictionStats& stats_;
  const EvictionStats before_;
  const size_t processes_;
  const bool hurried_;
  const Instant now_;

  std::vector<Candidate> victims_;
  std::vector<Candidate> unknown_;
  size_t samples_out_ = 0;
  uint64_t pages_out_ = 0;
  uint64_t pages_evicted_ = 0;
};

}  // namespace spillway::pager
