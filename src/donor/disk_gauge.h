#pragma once

#include "env/disk_board.h"

namespace spillway {

// Measures how fast the disk saves, and learns what else is asked of it if other donors share it.
class DiskGauge {
 public:
  // What the other donors ask of the disk.
  struct Others {
    uint64_t unsaved_bytes = 0;
    size_t savers = 0;  // How many of them it is working for.
    bool reclaiming = false;
  };

  // `board` is null if the disk is this donor's alone.
  DiskGauge(DiskBoard* board, uint64_t assumed_rate);
  DiskGauge(const DiskGauge&) = delete;
  ~DiskGauge();

  // Call it when a save ends, and often while `busy`, which says that the disk has work from now.
  void measure(Instant now, uint64_t bytes_ever_saved, bool busy);
  // Bytes a second: for all who share the disk, and for this donor among them.
  uint64_t rate() const;
  uint64_t own_rate() const { return own_rate_ != 0 ? own_rate_ : rate(); }

  // Posts this donor's demand, which must be renewed every second.
  Others exchange(Instant now, uint64_t unsaved_bytes, bool reclaiming);

 private:
  DiskBoard* board_;
  DiskBoard::Seat* seat_ = nullptr;
  DiskBoard::Totals own_totals_{};
  DiskBoard::Totals& totals_;
  uint64_t assumed_rate_;

  uint64_t bytes_reported_ = 0;
  uint64_t total_seen_ = 0;
  Instant measured_at_{};
  bool was_busy_ = false;
  bool others_saving_ = false;
  Instant worked_at_{};
  Duration sample_time_{};
  Duration sample_rest_{};
  uint64_t sample_bytes_ = 0;
  uint64_t own_sample_bytes_ = 0;
  uint64_t own_rate_ = 0;
};

}  // namespace spillway
