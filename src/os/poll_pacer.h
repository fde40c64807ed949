#pragma once

#include <algorithm>
#include <utility>

#include "os/threads.h"

namespace spillway {

// Keeps a thread that looks at something again and again to a small share of its host's only
// processor, which those whom it watches need. See journal/bug-380-one-slow-processor.md.
class PollPacer {
 public:
  // How long the calling thread should sleep at least, for the time it has used since the last
  // call.
  Duration least_rest() {
    if (!has_one_processor_) {
      return 0s;
    }
    const Duration before = std::exchange(used_, thread_cpu_time());
    return std::min((used_ - before) * kRestOverLook, kLongestRest);
  }

 private:
  static constexpr int kRestOverLook = 20;
  static constexpr Duration kLongestRest = 100ms;

  bool has_one_processor_ = std::thread::hardware_concurrency() == 1;
  Duration used_ = thread_cpu_time();
};

}  // namespace spillway
