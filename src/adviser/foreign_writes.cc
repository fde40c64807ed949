#include "adviser/foreign_writes.h"

#include <fcntl.h>
#include <sys/fanotify.h>

namespace spillway::adviser {

ForeignWrites::ForeignWrites(const Path& file)
    : events_(::fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY | O_CLOEXEC)) {
  ::fanotify_mark(events_.get(), FAN_MARK_ADD, FAN_MODIFY, AT_FDCWD, file.c_str());
}

bool ForeignWrites::take() const {
  bool is_written = false;
  for (fanotify_event_metadata event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    const Fd opened(event.fd);
    is_written = is_written || (opened && event.pid != ::getpid());
  }
  return is_written;
}

}  // namespace spillway::adviser
