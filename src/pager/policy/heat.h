#pragma once

#include <array>
#include <vector>

#include "base/clock.h"
#include "pager/policy/rewrites.h"
#include "pager/policy/sample.h"

namespace spillway::pager {

// The measure of every choice here: for how many seconds a page stays out for each fault that this
// costs. A page that comes back in a stream costs a fraction of a fault.
using Payoff = float;

// What evictions have gained and cost.
struct Score {
  float page_seconds = 0;
  float faults = 0;

  Payoff payoff() const { return page_seconds / (faults + 1); }
};

// How the latest evictions have turned out, over the whole container.
struct Experience {
  Score all;
  // Of those made on the strength of a stream's having just passed, counting only lone faults.
  Score behind_streams;
  // Sweeps, and those of them that were undone by fetching the region whole.
  float sweeps = 0;
  float undone = 0;

  // What making room for a page is likely to achieve. Fetching a region whole forces another sweep,
  // so if that is likely to be undone too, there is no end to it.
  Payoff exchange() const;
};

// What is known of how one region is used, and from it, how good a victim it is.
//
// There are no accessed bits to read, so everything is learned from faults, and there are four
// things to go on. Lone faults give the rate of random access to the pages that are out, and a
// sample gives it for those that are in. A stream that fetches pages on both sides of the region
// has passed through it, which predicts when one will again. Failing those, what has shown no sign
// of life for long is taken to stay unused for as long again.
class Heat {
 public:
  Heat(uintptr_t base, Instant now);

  // A stream has gone through the region and out the other side.
  void note_passed(Instant now);
  // Pages have been sent for that are about to be used.
  void note_expected(Instant now);
  void note_arrived(size_t pages, const PageSet& still_out, Instant now);
  // These pages are wanted and their neighbours are not, so the next sweep should spare them.
  void note_singled_out(const PageSet& pages);
  // A fault that belongs to no stream. Returns how many aligned pages around it are worth fetching,
  // if those evicted in exchange would have the given payoff.
  size_t note_fault(size_t page, Payoff exchange, Instant now);
  // The same for a page that has never been touched.
  size_t note_first_touch();

  Payoff payoff(const Experience& experience, Instant now) const;
  // For how long nothing has been learned of the resident pages.
  Duration ignorance(Instant now) const;
  // Whether a stream has passed and is expected again, though the region may have left since.
  bool is_scanned(Instant now) const { return now < scan_due_; }
  bool is_being_sampled() const { return !sample_.is_spent(); }
  // Which few of them to evict, to learn something.
  PageSet sample(const PageSet& resident, const PageSet& out, Instant now);
  // Which of the resident pages to evict.
  PageSet sweep(const PageSet& resident, const PageSet& out, Instant now);
  // Adds how the last sweep has turned out, if it was recent.
  void contribute(Experience& experience, Instant now) const;

  Rewrites rewrites;
  // Pages that the last sweep passed over as dear to evict, and since when such pages have been.
  uint16_t awkward_pages = 0;
  Instant awkward_since{};

 private:
  static constexpr size_t kFaultsKept = 12;

  struct PageHistory {
    uint8_t returns : 2;  // How many evictions in a row it came back from by a fault of its own.
    uint8_t sweeps_spared : 6;
  };

  double exposure(Instant now) const;
  void set_out(size_t pages, Instant now);
  Payoff payoff_over_last(size_t faults, Instant now) const;

  float jitter_;
  Instant alive_at_;  // The last sign of life.

  Instant passed_at_;
  Instant due_{};  // When a stream is expected again.
  Instant scan_due_{};
  Duration last_period_ = Duration::max();

  // A clock that runs in page-seconds out, and what it read at each of the latest lone faults.
  double exposure_ = 0;
  Instant exposure_at_{};
  uint16_t out_ = 0;
  std::array<double, kFaultsKept> fault_exposures_{};
  uint32_t faults_ = 0;

  Sample sample_;
  Instant sampled_at_{};

  // The sweeps before the last, fading with age. A region that goes out and comes back a hundred
  // times a second must not count as one that went once.
  float earlier_sweeps_ = 0;
  float earlier_undone_ = 0;

  // Since the last sweep.
  Instant swept_at_{};
  double exposure_at_sweep_ = 0;
  uint32_t faults_at_sweep_ = 0;
  uint32_t arrived_ = 0;
  uint16_t first_touches_ = 0;
  bool swept_behind_stream_ = false;
  bool undone_ = false;

  std::vector<PageHistory> pages_;  // Empty until the first fault.
};

}  // namespace spillway::pager
