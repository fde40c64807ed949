#pragma once

#include <mutex>
#include <utility>

namespace spillway {

// A value that threads copy and replace as a whole. It stands in for std::atomic<std::shared_ptr>,
// whose lock GCC 12 releases without ordering, and on which a real-time thread could spin for ever.
template <typename T>
class Guarded {
 public:
  T load() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

  void store(T value) {
    const std::lock_guard lock(mutex_);
    std::swap(value_, value);  // The old one is destroyed outside the lock.
  }

 private:
  mutable std::mutex mutex_;
  T value_{};
};

}  // namespace spillway
