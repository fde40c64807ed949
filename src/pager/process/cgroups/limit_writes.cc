#include "pager/process/cgroups/limit_writes.h"

#include <fcntl.h>
#include <sys/fanotify.h>

namespace spillway {

// Unlike inotify, this names the writer, and does not take an opening with O_TRUNC for a write.
LimitWrites::LimitWrites(const Cgroup& cgroup)
    : cgroup_(cgroup), events_(::fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY | O_CLOEXEC)) {
  ::fanotify_mark(events_.get(), FAN_MARK_ADD, FAN_MODIFY, AT_FDCWD, cgroup.limit_file().c_str());
}

std::optional<uint64_t> LimitWrites::new_limit(uint64_t expected) {
  const bool written = take_foreign_write() || has_news_;
  has_news_ = false;
  const uint64_t limit = cgroup_.limit().value_or(Cgroup::kUnlimited);
  event_is_due_ |= limit != expected && !written;
  written_at_ = limit != expected ? monotonic_now() : written_at_;
  return written || limit != expected ? std::optional(limit) : std::nullopt;
}

bool LimitWrites::is_settled_at(uint64_t expected) {
  constexpr Duration kQuietFor = 50ms;
  has_news_ |= take_foreign_write();
  return monotonic_now() - written_at_ > kQuietFor &&
         cgroup_.limit().value_or(Cgroup::kUnlimited) == expected;
}

bool LimitWrites::take_foreign_write() {
  bool written = false;
  for (fanotify_event_metadata event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    const Fd opened(event.fd);
    if (opened && event.pid != ::getpid()) {
      written |= !std::exchange(event_is_due_, false);
      written_at_ = monotonic_now();
    }
  }
  return written;
}

}  // namespace spillway
