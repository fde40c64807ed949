#pragma once

#include "os/file.h"

namespace spillway::adviser {

// Tells that another process has written a cgroup's file, even if that has changed nothing. Where
// fanotify cannot be had, it never tells. It takes no descriptor. Thread-safe.
class ForeignWrites {
 public:
  explicit ForeignWrites(Path file);
  ForeignWrites(const ForeignWrites&) = delete;
  ~ForeignWrites();

  // Whether there has been one since the last call. A write shows in the file just before here.
  bool take();

 private:
  struct Group;
  using FileId = std::pair<dev_t, ino_t>;

  const Path file_;
  const FileId id_;
  bool is_written_ = false;
};

}  // namespace spillway::adviser
