#pragma once

#include "env/disk_board.h"

namespace spillway {

// Measures how fast the disk saves, and learns what else is asked of it if other donors share it.
//
// The rate starts at zero, and rises within milliseconds to what the first saves prove. A
// measurement lasts for 10 s, since the disk may have been throttled or loaded in the meantime.
class DiskGauge {
 public:
  // What the other donors ask of the disk.
  struct Others {
    uint64_t unsaved_bytes = 0;
    size_t savers = 0;  // How many of them it is working for.
    bool reclaiming = false;
  };

  // `board` is null if the disk is this donor's alone. `assumed_rate` stands in for a measurement.
  DiskGauge(DiskBoard* board, uint64_t assumed_rate);
  DiskGauge(const DiskGauge&) = delete;
  ~DiskGauge();

  // Call it when a save ends, and often while `busy`, which says that the disk has work from now.
  void measure(Instant now, uint64_t bytes_ever_saved, bool busy);
  // Bytes a second: for all who share the disk, and for this donor among them.
  uint64_t rate() const;
  uint64_t own_rate() const { return own_rate_ != 0 ? own_rate_ : assumed_rate_; }
  // False until the disk has been busy for long enough to show its limit. Until then, a low rate
  // does not mean a slow disk.
  bool has_found_limit() const { return has_found_limit_; }

  // The measurement will soon expire, unless the disk is kept busy for a moment.
  bool needs_renewal(Instant now) const;
  // Goes back to knowing nothing if the measurement has expired, and then returns true.
  bool forget_if_expired(Instant now);

  // Posts this donor's demand, which must be renewed every second.
  Others exchange(Instant now, uint64_t unsaved_bytes, bool reclaiming);

 private:
  bool is_older_than(Duration age, Instant now) const;
  void start_busy_period(Instant now);
  void raise_to_proven_rate(Instant now);
  void end_sample(Instant now);

  DiskBoard* board_;
  DiskBoard::Seat* seat_ = nullptr;
  DiskBoard::Totals own_totals_{};
  DiskBoard::Totals& totals_;
  uint64_t assumed_rate_;

  uint64_t bytes_reported_ = 0;
  uint64_t total_seen_ = 0;
  Instant last_call_{};
  Instant busy_since_{};
  uint64_t saved_before_busy_ = 0;
  bool was_busy_ = false;
  bool others_saving_ = false;
  Instant worked_at_{};
  Duration sample_time_{};
  Duration sample_rest_{};
  uint64_t sample_bytes_ = 0;
  uint64_t own_sample_bytes_ = 0;
  uint64_t own_rate_ = 0;
  bool has_found_limit_ = false;
};

}  // namespace spillway
