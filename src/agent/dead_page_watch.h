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
  void look();
  void weigh(const std::vector<BorrowerStatus>& borrowers);
  uint64_t live_bytes() const;

  Clock& clock_;
  Roster& roster_;
  const SwapContainers& containers_;
  SwapHost& swap_;
  std::unique_ptr<Timer> timer_;
  std::map<uint64_t, uint64_t> peaks_;  // The most that each container has had in swap.
  // The most that ended containers can have left. Running ones make dead pages too, but soon use
  // those slots again.
  uint64_t left_bytes_ = 0;
  Instant last_end_ = Instant::min();
  std::optional<Instant> too_many_since_;
};

}  // namespace spillway
