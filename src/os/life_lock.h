#pragma once

#include <cstdint>

#include "os/file.h"

namespace spillway {

// A lock on one byte of a file, by which a process shows that it lives to others who share that
// file, whatever namespaces they are in.
struct LifeLock {
  enum class State : uint8_t { kHeld, kReleased, kUnknown };

  // Zero for no lock. Made of the file's random contents, since new file systems number their
  // inodes alike, and of its device and inode, which no copy can have while the holder lives.
  uint64_t file_id = 0;
  uint64_t offset = 0;

  // Leaves one that is there as it is.
  static Status create_file(const Path& file, uint64_t random);
  // It is held for as long as `holder` stays open, here or in a child. No lock if that fails.
  static LifeLock take(const Path& file, uint64_t random, Fd& holder);
  State state_in(const Path& file) const;
};

}  // namespace spillway
