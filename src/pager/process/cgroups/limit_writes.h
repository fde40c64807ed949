#pragma once

#include "base/clock.h"
#include "container/cgroups/cgroup.h"

namespace spillway {

// Tells that another process has written a cgroup's limit, even if that has changed nothing. Where
// fanotify cannot be had, it never tells. Not thread-safe.
class LimitWrites {
 public:
  explicit LimitWrites(const Cgroup& cgroup);

  // Reads the limit. Gives nothing if it is `expected`, and nobody else has written that.
  std::optional<uint64_t> new_limit(uint64_t expected);
  // Whether the limit is still `expected`, and nobody else has written it for a while. Writes come
  // in bursts, and one that lands just before the caller's own is lost.
  bool is_settled_at(uint64_t expected);
  // The caller has just written the limit, over whatever others had.
  void note_own_write() { take_foreign_write(); }

 private:
  bool take_foreign_write();

  const Cgroup& cgroup_;
  Fd events_;
  Instant written_at_{};
  bool has_news_ = false;      // For new_limit().
  bool event_is_due_ = false;  // A write shows in the file before its event is sent.
};

}  // namespace spillway
