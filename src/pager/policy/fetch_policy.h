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
  struct Outlook {
    Payoff exchange;        // Of the pages that would be evicted to make room.
    Duration round_trip;    // To fetch one page.
    size_t largest_window;  // In pages.
  };

  Fetch choose(const Fault& fault, const Outlook& outlook, PageView& view);

  PageSet being_walked(uintptr_t base, Instant now) const {
    return strided_.being_walked(base, now);
  }

 private:
  void choose_page_ins(const Fault& fault, const Outlook& outlook, PageView& view, Fetch& fetch);
  void choose_zeros(const Fault& fault, const Outlook& outlook, PageView& view, Fetch& fetch);

  Sequential page_ins_;
  Sequential first_touches_;
  Strided strided_;
};

}  // namespace spillway::pager
