#pragma once

#include "container/cgroups/cgroup.h"

namespace spillway {

// Tells that another process has written a cgroup's limit, even if that has changed nothing. Where
// fanotify cannot be had, it never tells. Not thread-safe.
class LimitWrites {
 public:
  explicit LimitWrites(const Cgroup& cgroup);

  // Reads the limit. Gives nothing if it is `expected`, and nobody else has written that.
  std::optional<uint64_t> new_limit(uint64_t expected);
  // The caller has just written the limit, over whatever others had.
  void note_own_write() { take_foreign_write(); }

 private:
  bool take_foreign_write();

  const Cgroup& cgroup_;
  Fd events_;
  bool event_is_due_ = false;  // A write shows in the file before its event is sent.
};

}  // namespace spillway
