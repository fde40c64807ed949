#pragma once

#include <immintrin.h>

#include <atomic>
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

  // For the holder, in the midst of long work: lets those who are spinning go first.
  void let_others_in() {
    if (spinning_ > 0) {
      unlock();
      for (const Instant until = monotonic_now() + kHandOver;
           spinning_ > 0 && monotonic_now() < until;) {
        _mm_pause();
      }
      lock();
    }
  }

 private:
  static constexpr Duration kSpinFor = 50us;
  static constexpr Duration kHandOver = 5us;

  bool spin() {
    ++spinning_;
    bool taken = false;
    for (const Instant until = monotonic_now() + kSpinFor; !taken && monotonic_now() < until;) {
      _mm_pause();
      taken = mutex_.try_lock();
    }
    --spinning_;
    return taken;
  }

  std::mutex mutex_;
  std::atomic<int> spinning_ = 0;
};

}  // namespace spillway
