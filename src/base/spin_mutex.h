#pragma once

#include <immintrin.h>

#include <mutex>

#include "base/clock.h"

namespace spillway {

// A mutex for short sections on a latency-critical path. A thread that sleeps on a lock pays for
// waking its core afterwards, so it first spins for about as long as that would take.
class SpinMutex {
 public:
  void lock() {
    if (!mutex_.try_lock() && !spin()) {
      mutex_.lock();
    }
  }
  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr Duration kSpinFor = 50us;

  bool spin() {
    for (const Instant until = monotonic_now() + kSpinFor; monotonic_now() < until;) {
      _mm_pause();
      if (mutex_.try_lock()) {
        return true;
      }
    }
    return false;
  }

  std::mutex mutex_;
};

}  // namespace spillway
