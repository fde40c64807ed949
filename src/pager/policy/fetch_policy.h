#pragma once

#include "pager/policy/sequential.h"
#include "pager/policy/strided.h"

namespace spillway::pager {

// Decides what comes in with each fault of one thread. Not thread-safe.
class FetchPolicy {
 public:
  struct Fault {
    uintptr_t address;
    bool paged_out;   // Else it holds nothing yet.
    bool on_its_way;  // It has been sent for already.
    Instant now;
  };

  // What bringing in more than the faulting page would cost just now.
  struct Conditions {
    float return_rate;      // See FaultAround::Costs.
    Duration round_trip;    // To fetch one page.
    size_t largest_window;  // In pages.
    size_t pages_out;
    float faults_per_evicted_page = 0;  // Zero if nothing need leave to make room.
  };

  // What the threads of a process learn together.
  struct Shared {
    FaultAround page_ins;
    FaultAround first_touches;
    Sequential::Offers offers;
  };

  explicit FetchPolicy(Shared& shared) : shared_(shared) {}

  Fetch choose(const Fault& fault, const Conditions& conditions, PageView& view);

  PageSet being_walked(uintptr_t base, Instant now) const {
    return strided_.being_walked(base, now);
  }

 private:
  void note_in_heat(const Fault& fault, PageView& view, Fetch& fetch);

  Shared& shared_;
  Sequential page_ins_{shared_.offers};
  Sequential first_touches_{shared_.offers};
  Strided strided_;
};

}  // namespace spillway::pager
