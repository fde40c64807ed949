#pragma once

#include "base/bytes.h"

namespace spillway {

// Stands in for the disk_buffer() in a large write. It lies in a huge page, so a disk gets one
// piece of memory in place of 128, and can take half as much again. See journal/page-path.md.
//
// The process has a few, which share their huge pages. If none is free, this is the disk_buffer().
class ContiguousBuffer {
 public:
  ContiguousBuffer();
  ContiguousBuffer(const ContiguousBuffer&) = delete;
  ~ContiguousBuffer();

  MutableBytes bytes() const;

  // Gives their memory back to the system, unless one of them is in use. Thread-safe.
  static void drop_all();

 private:
  size_t index_;
};

}  // namespace spillway
