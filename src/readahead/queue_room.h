#pragma once

#include <vector>

#include "base/clock.h"
#include "os/fd.h"

namespace spillway::readahead {

// A swap device has 128 places for requests, and a read keeps its place for as long as its donors
// are silent. If reads ahead took them all, no other job could page. Each thread needs its own.
class QueueRoom {
 public:
  // So many pages may be asked for after each wait, by up to four threads.
  static constexpr uint64_t kPagesAtOnce = 16;

  // Until no swap device has many reads under way. False if that does not come soon.
  bool await();

 private:
  void find_devices();
  bool is_there() const;

  std::vector<Fd> counts_;  // Each device's `inflight`.
  Instant found_at_ = Instant::min();
};

}  // namespace spillway::readahead
