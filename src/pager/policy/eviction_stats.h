#pragma once

#include <array>
#include <cstdint>

namespace spillway::pager {

// The reasons for which a region may be expected to stay unused.
enum class Evidence : uint8_t {
  kNeverEvicted,  // It is old, and nothing else is known.
  kIdle,          // It came back once, but has shown no sign of life for long.
  kLastAbsence,   // It stayed out for long the last time.
  kScanPeriod,    // A scan has just passed, and takes long to come round.
  kSample,        // A few of its pages have been out for long.
};

// How the container's recent evictions have turned out, by the evidence on which they were chosen.
// Which evidence deserves trust differs from one program to the next, and this is how that is
// learned. "Recent" is counted in pages evicted, so it suits a job of seconds and one of hours.
class EvictionStats {
 public:
  struct Outcome {
    float page_seconds = 0;
    float pages_back = 0;
    float faults = 0;

    Outcome& operator+=(const Outcome& other);
  };

  void add(Evidence evidence, const Outcome& outcome);
  // More pages have been evicted, and so many are out now.
  void advance(uint64_t evicted, uint64_t out);

  uint64_t clock() const { return clock_; }
  bool is_recent(uint64_t clock_at_eviction) const { return clock_ - clock_at_eviction < horizon_; }

  // The share of such pages that come back in a second. Zero if that has not been tried lately.
  float return_rate(Evidence evidence) const;
  float faults_per_page(Evidence evidence) const;

  // The same over all evictions.
  float return_rate() const { return all_.pages_back / (all_.page_seconds + 1); }
  // How many faults each evicted page has led to, over all evictions.
  float faults_per_evicted_page() const;

 private:
  const Outcome& of(Evidence evidence) const { return by_evidence_[static_cast<size_t>(evidence)]; }

  std::array<Outcome, 5> by_evidence_{};
  Outcome all_;
  float evicted_ = 0;
  uint64_t clock_ = 0;
  uint64_t horizon_ = 1;
};

}  // namespace spillway::pager
