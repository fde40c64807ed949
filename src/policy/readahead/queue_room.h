#pragma once

#include <vector>

#include "base/clock.h"
#include "os/fd.h"

namespace spillway::policy {

// A swap device has 128 places for requests, and a read keeps its place for as long as its donors
// are silent. If reads ahead took them all, no other job could page. Each thread needs its own.
class QueueRoom {
 public:
  // So many requests may be made after each wait, by up to four threads.
  static constexpr uint64_t kRequestsAtOnce = 16;

  // Until no swap device has many reads under way. False if that does not come soon.
  bool await();
  // Whether every device now makes one request of reads of adjacent slots.
  bool merges() const;

 private:
  void find_devices();
  bool is_there() const;

  std::vector<Fd> counts_;     // Each device's `inflight`.
  std::vector<Fd> no_merges_;  // And its `queue/nomerges`.
  Instant found_at_ = Instant::min();
};

}  // namespace spillway::policy
