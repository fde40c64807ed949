#pragma once

#include <array>
#include <optional>

#include "base/clock.h"
#include "env/address.h"

namespace spillway {

// How long the last few donors that a volume used have taken for one kind of request. A donor is
// slow only in comparison with these: if all are slow, the cause is probably on this side.
class RecentSpeeds {
 public:
  void note(const Address& donor, Duration per_request, Instant now);
  // None if no other donor has been used lately.
  std::optional<Duration> slowest_but(const Address& donor, Instant now) const;

 private:
  struct Entry {
    Address donor;
    Duration per_request{};
    Instant at = Instant::min();
  };

  std::array<Entry, 3> entries_;  // The latest first.
};

// The time that a donor takes for one kind of request, and how much of it others would have saved.
// A request's time runs from when the one before it was answered, so a long queue adds nothing.
class ServiceTime {
 public:
  struct Rules {
    double answers_remembered;
    double tolerated_ratio;   // To what the others take.
    Duration tolerated_loss;  // Beyond that.
    Duration most_lost_at_once;
  };

  explicit ServiceTime(const Rules& rules) : rules_(rules) {}

  // `usual` is what others take for a small request. True if too much time has now been lost; that
  // count then starts again.
  bool note_answer(Instant began, Instant now, uint64_t pages, std::optional<Duration> usual);
  // Scaled to a small request. Call these only after an answer.
  Duration mean() const { return overall_.get(); }
  Duration mean_on_trial() const { return on_trial_.get(); }
  void begin_trial() { on_trial_ = {}; }

 private:
  struct Mean {
    double seconds = 0;
    double work = 0;

    Duration get() const;
  };

  const Rules& rules_;
  Instant last_answer_{};
  Mean overall_;
  Mean on_trial_;
  double seconds_lost_ = 0;
};

// Judges whether a donor that works is much slower than the volume's other donors.
//
// One that loses time on reads is passed over for a while, and then tried again. Meanwhile another
// copy gets the same load, so the two can be compared without any probes. Each time it proves
// slower again, it is passed over for twice as long. See journal/slow-donors.md.
class DonorSpeed {
 public:
  struct Others {
    RecentSpeeds reads;
    RecentSpeeds writes;
  };

  // `others` is shared by the volume's donors, and must outlive them.
  DonorSpeed(const Clock& clock, Others& others, const Address& donor);

  // Only for requests that succeeded, and not for reads from the donor's disk.
  void note_read(Instant sent_at, Instant now, uint64_t pages);
  void note_write(Instant sent_at, Instant now, uint64_t pages);
  void note_write_sent(uint64_t pages) { pages_ahead_ += pages; }
  // A read has had to wait far longer than usual. It lasts until the donor is next heard.
  void set_overdue(bool overdue) { overdue_ = overdue; }

  // Of a page's copies, the one with the lowest should be read. Zero while all is well.
  unsigned read_penalty() const;
  // It should get no writes, if there is room elsewhere.
  bool is_slow() const;
  // And it has been so for long enough that its pages should move.
  bool stays_slow() const;

 private:
  const Clock& clock_;
  Others& others_;
  Address donor_;
  ServiceTime reads_;
  ServiceTime writes_;
  uint64_t pages_ahead_ = 0;  // Written since a read was last answered.
  bool overdue_ = false;
  unsigned strikes_ = 0;  // How many times running it has been passed over.
  bool has_slow_reads_ = false;
  Instant passed_over_until_ = Instant::min();
  Instant slow_writes_until_ = Instant::min();
};

}  // namespace spillway
