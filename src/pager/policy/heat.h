#pragma once

#include <array>
#include <vector>

#include "base/clock.h"
#include "pager/policy/eviction_stats.h"
#include "pager/policy/fault_around.h"
#include "pager/policy/rewrites.h"
#include "pager/policy/run.h"
#include "pager/policy/sample.h"

namespace spillway::pager {

// What is known of how one region is used, and from it, how good a victim it is. There are no
// accessed bits to read, so everything is learned from faults: see Evidence.
class Heat {
 public:
  Heat(uintptr_t base, Instant now);

  // A scan has gone through the region and out the other side.
  void note_passed(Instant now);
  // Pages have been sent for that are about to be used.
  void note_expected(Instant now);
  // Any fault on a page that is out.
  void note_fault(size_t page, Instant now);
  void note_arrived(size_t pages, const PageSet& still_out, Instant now);
  // Pages were filled with zeros, so it may be in another use than when it was last evicted.
  void note_refilled() { last_.refilled = true; }
  // These pages are wanted and their neighbours are not, so the next eviction should spare them.
  void note_singled_out(const PageSet& pages);

  // The seconds for which a page would stay out if it were evicted now, for each microsecond of
  // work that this would cause. `page_out_cost` is what sending them adds for each page.
  float score_as_victim(const EvictionStats& stats, float page_out_cost, Instant now);
  // Adds what has come of the last evictions since the last call. Returns how many pages those
  // took.
  uint64_t report(EvictionStats& stats, Instant now);

  // For how long nothing has been learned of the resident pages.
  Duration time_unobserved(Instant now) const;
  bool is_being_sampled() const { return !sample_.is_spent(); }
  // Which few of them to evict, to learn something.
  PageSet sample(const PageSet& resident, const PageSet& out, Instant now);
  // Which of the resident pages to evict.
  PageSet evict(const PageSet& resident, const PageSet& out, Instant now);

  Rewrites rewrites;
  Run expected_run;
  FaultAround::Activity page_ins;
  FaultAround::Activity first_touches;
  // Pages that the last eviction passed over as costly to evict, and since when such pages have
  // been.
  uint16_t costly_pages = 0;
  Instant costly_since{};

 private:
  struct PageHistory {
    uint8_t returns : 2;  // How many evictions in a row it came back from by a fault of its own.
    uint8_t evictions_spared : 6;
  };

  // The last eviction, and what has come of it.
  struct Absence {
    Instant began{};  // Zero if there has been none.
    Instant last_return{};
    double exposure_before = 0;
    uint64_t clock = 0;  // The EvictionStats'.
    uint16_t pages_back = 0;
    uint16_t faults = 0;
    Evidence evidence = Evidence::kNeverEvicted;
    bool refilled = false;
  };

  double exposure(Instant now) const;
  void set_out(size_t pages, Instant now);
  EvictionStats::Outcome outcome(Instant now) const;

  float jitter_;
  Instant alive_at_;  // The last sign of life.

  Instant passed_at_;
  Instant due_{};  // When a scan is expected again.
  Duration last_period_ = Duration::max();

  // A clock that runs in page-seconds out.
  double exposure_ = 0;
  Instant exposure_at_{};
  uint16_t out_ = 0;

  Sample sample_;
  Instant sampled_at_{};

  Absence last_;
  EvictionStats::Outcome reported_;                   // Of `last_`.
  uint32_t evicted_ = 0;                              // Since the last report.
  Evidence best_evidence_ = Evidence::kNeverEvicted;  // At the last scoring.

  std::vector<PageHistory> pages_;  // Empty until the first random fault.
};

}  // namespace spillway::pager
