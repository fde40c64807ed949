#pragma once

#include <map>

#include "agent/roster.h"
#include "agent/swap_containers.h"
#include "agent/swap_host.h"

namespace spillway {

// Has the swap areas renewed when containers that have ended leave many pages there, which neither
// the kernel's discards nor a sweep has freed. Its figures are guesses, and decide only whether
// that is worth moving the live pages. See docs/sweep.md.
class DeadPageWatch {
 public:
  // All arguments must outlive this.
  DeadPageWatch(Clock& clock, Roster& roster, const SwapContainers& containers, SwapHost& swap);

 private:
  struct Paged {
    Path cgroup;
    uint64_t peak_bytes = 0;  // The most that it has had in swap.
  };

  // The running containers' slots.
  struct Live {
    uint64_t bytes = 0;
    uint64_t unwritten_bytes = 0;  // At most so many of them are not stored yet.
  };

  struct Pages {
    uint64_t dead_bytes = 0;  // That only a renewal would free.
    uint64_t live_bytes = 0;
  };

  void look();
  void weigh(const std::vector<BorrowerStatus>& borrowers);
  // Also lowers left_bytes_ to what is in fact dead.
  Pages count_pages(uint64_t stored, bool is_swept);
  void renew();
  // For how long dead pages may yet go without a renewal.
  Duration patience(bool is_swept) const;
  Live count_live() const;

  Clock& clock_;
  Roster& roster_;
  const SwapContainers& containers_;
  SwapHost& swap_;
  std::unique_ptr<Timer> timer_;
  std::map<uint64_t, Paged> paged_;  // By the container's id.
  // The most that ended containers can have left. Running ones make dead pages too, but soon use
  // those slots again.
  uint64_t left_bytes_ = 0;
  Instant watched_until_ = Instant::min();
  Path last_ended_cgroup_;
  Instant all_answered_at_ = Instant::min();
  std::optional<Instant> too_many_since_;
  Duration rest_after_failure_{};
};

}  // namespace spillway
