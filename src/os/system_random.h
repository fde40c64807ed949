#pragma once

#include <sys/random.h>

#include <cerrno>

#include "env/random.h"

namespace spillway {

// The kernel's generator. Any thread may use it.
class SystemRandom final : public Random {
 public:
  void fill(MutableBytes bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = ::getrandom(bytes.data(), bytes.size(), 0);
      CHECK(count > 0 || errno == EINTR);
      bytes = bytes.subspan(count > 0 ? count : 0);
    }
  }
};

}  // namespace spillway
