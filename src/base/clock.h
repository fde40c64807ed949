#pragma once

#include <chrono>

namespace spillway {

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

template <typename Real = double>
constexpr Real to_seconds(Duration duration) {
  return std::chrono::duration<Real>(duration).count();
}

// The real monotonic clock. Protocol logic never calls this: it asks its environment.
inline Instant monotonic_now() {
  return std::chrono::steady_clock::now();
}

}  // namespace spillway
