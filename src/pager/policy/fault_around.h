#pragma once

#include <array>
#include <atomic>

#include "base/clock.h"
#include "pager/pages/page_set.h"

namespace spillway::pager {

// The most pages that a faulting thread waits for.
constexpr size_t kMaxFaultPages = 64;

// Learns how much of the memory around a fault is about to be used, in whatever order and by
// whatever thread, and so whether to bring it in at once.
//
// Whether a fetched page is used cannot be seen. So now and then a page near a fault is picked as a
// probe, and for a while nothing but a fault of its own may bring it in. The share of probes that
// fault is the share of such pages that are used. It is kept for each distance from the fault, and
// for each level of activity, which is how busy the region has been.
//
// One serves all threads of a process. They may overwrite each other's updates, which does no harm.
class FaultAround {
 public:
  // What it keeps for each region.
  class Activity {
   public:
    // The page that must not be read ahead just now, if any.
    PageSet probe(Instant now) const;
    void note_eviction() { faults_ = 0; }

   private:
    friend FaultAround;

    Instant last_fault_{};
    Instant probe_until_{};
    float recent_faults_ = 0;
    uint16_t faults_ = 0;  // Since it was last evicted or fetched whole.
    uint16_t probe_ = 0;
    uint8_t probe_level_ = 0;
    uint8_t probe_distance_ = 0;
  };

  struct Costs {
    float fault_cost;       // As a number of pages fetched.
    float faults_per_page;  // For this thread, lately.
    float return_rate;  // The share of the pages evicted to make room that come back in a second.
  };

  // Whether the fault is on a probe, in which case it says nothing else about the program.
  bool ends_probe(Activity& activity, size_t page, Instant now);
  // For any other fault. Returns those of the `missing` pages of its region that are worth having.
  PageSet choose(Activity& activity, size_t page, const PageSet& missing, const Costs& costs,
                 Instant now);

 private:
  static constexpr size_t kDistances = 3;
  static constexpr size_t kActivityLevels = 10;

  struct Probes {
    std::atomic<float> placed = 0;
    std::atomic<float> hits = 0;

    // On the low side of what chance allows.
    float share_hit() const;
  };

  void place_probe(Activity& activity, size_t page, size_t level, const PageSet& missing,
                   Instant now);

  std::array<std::array<Probes, kDistances>, kActivityLevels> probes_;
  std::atomic<uint32_t> faults_ = 0;
};

}  // namespace spillway::pager
