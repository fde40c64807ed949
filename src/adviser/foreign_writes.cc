#include "adviser/foreign_writes.h"

#include <fcntl.h>
#include <sys/fanotify.h>
#include <sys/stat.h>

#include <map>
#include <mutex>
#include <set>

namespace spillway::adviser {

// One for the process, since a user may have only 128.
struct ForeignWrites::Group {
  // The mark on a file of a removed cgroup stays until all marks are flushed.
  static constexpr size_t kMostStaleMarks = 1024;

  static Group& only() {
    static Group group;
    return group;
  }

  static FileId id_of(int folder, const char* name) {
    struct stat status {};
    ::fstatat(folder, name, &status, AT_EMPTY_PATH);
    return {status.st_dev, status.st_ino};
  }

  bool mark(const ForeignWrites& watch, unsigned action) const {
    return id_of(AT_FDCWD, watch.file_.c_str()) == watch.id_ &&
           ::fanotify_mark(events.get(), action, FAN_MODIFY, AT_FDCWD, watch.file_.c_str()) == 0;
  }

  void read_events() {
    while (true) {
      fanotify_event_metadata event{.fd = FAN_NOFD};
      // ENODEV: that event's cgroup has been removed.
      if (::read(events.get(), &event, sizeof event) < 0 && errno != ENODEV) {
        return;
      }
      const Fd file(event.fd);
      const auto found = watches.find(id_of(file.get(), ""));
      if (found != watches.end() && event.pid != ::getpid()) {
        for (ForeignWrites* watch : found->second) {
          watch->is_written_ = true;
        }
      }
    }
  }

  void renew_marks() {
    ::fanotify_mark(events.get(), FAN_MARK_FLUSH, 0, AT_FDCWD, nullptr);
    for (const auto& [id, of_file] : watches) {
      mark(**of_file.begin(), FAN_MARK_ADD);
    }
    stale_marks = 0;
  }

  std::mutex mutex;
  const Fd events{::fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY | O_CLOEXEC)};
  std::map<FileId, std::set<ForeignWrites*>> watches;
  size_t stale_marks = 0;
};

ForeignWrites::ForeignWrites(Path file)
    : file_(std::move(file)), id_(Group::id_of(AT_FDCWD, file_.c_str())) {
  Group& group = Group::only();
  const std::lock_guard lock(group.mutex);
  group.read_events();
  group.watches[id_].insert(this);
  group.mark(*this, FAN_MARK_ADD);
}

ForeignWrites::~ForeignWrites() {
  Group& group = Group::only();
  const std::lock_guard lock(group.mutex);
  group.watches[id_].erase(this);
  if (!group.watches[id_].empty()) {
    return;
  }
  group.watches.erase(id_);
  if (!group.mark(*this, FAN_MARK_REMOVE) && ++group.stale_marks > Group::kMostStaleMarks) {
    group.renew_marks();
  }
}

bool ForeignWrites::take() {
  Group& group = Group::only();
  const std::lock_guard lock(group.mutex);
  group.read_events();
  return std::exchange(is_written_, false);
}

}  // namespace spillway::adviser
