#pragma once

#include "os/file.h"

namespace spillway::adviser {

// Tells that another process has written a file, even if that has changed nothing. Where fanotify
// cannot be had, it never tells. Destroying it takes the kernel some milliseconds.
class ForeignWrites {
 public:
  explicit ForeignWrites(const Path& file);

  // Whether there has been one since the last call.
  bool take() const;

 private:
  Fd events_;
};

}  // namespace spillway::adviser
