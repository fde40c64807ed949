#include "container/cgroups/limit_writes.h"

#include <fcntl.h>
#include <sys/fanotify.h>

namespace spillway {

// Unlike inotify, this names the writer, and does not take an opening with O_TRUNC for a write.
LimitWrites::LimitWrites(const Cgroup& cgroup)
    : cgroup_(cgroup), events_(::fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY | O_CLOEXEC)) {
  ::fanotify_mark(events_.get(), FAN_MARK_ADD, FAN_MODIFY, AT_FDCWD, cgroup.limit_file().c_str());
}

std::optional<uint64_t> LimitWrites::new_limit(uint64_t expected) {
  const bool written = take_foreign_write();
  const uint64_t limit = cgroup_.limit().value_or(Cgroup::kUnlimited);
  event_is_due_ |= limit != expected && !written;
  return written || limit != expected ? std::optional(limit) : std::nullopt;
}

bool LimitWrites::take_foreign_write() {
  bool written = false;
  for (fanotify_event_metadata event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    const Fd opened(event.fd);
    written |= opened && event.pid != ::getpid() && !std::exchange(event_is_due_, false);
  }
  return written;
}

}  // namespace spillway
