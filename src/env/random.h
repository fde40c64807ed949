#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace spillway {

// The source of keys, nonces and choices. Outside a simulation it must be unpredictable.
class Random {
 public:
  virtual ~Random() = default;

  virtual void fill(MutableBytes bytes) = 0;

  template <Plain T>
  T draw() {
    T value;
    fill(mutable_bytes_of(value));
    return value;
  }
  uint64_t below(uint64_t bound) { return draw<uint64_t>() % bound; }
};

}  // namespace spillway
