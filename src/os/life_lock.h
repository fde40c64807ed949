#pragma once

#include <cstdint>

#include "os/file.h"

namespace spillway {

// A lock on one byte of a file, by which a process shows that it lives to others who share that
// file, whatever namespaces they are in.
struct LifeLock {
  enum class State : uint8_t { kHeld, kReleased, kUnknown };

  uint64_t inode = 0;  // Zero for no lock. It cannot go to another file while the holder lives.
  uint64_t offset = 0;

  // It is held for as long as `holder` stays open, here or in a child. No lock if that fails.
  static LifeLock take(const Path& file, uint64_t random, Fd& holder);
  State state_in(const Path& file) const;
};

}  // namespace spillway
