#include "limits/version1.h"

#include <fcntl.h>
#include <sys/file.h>

#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/cgroup_walk.h"

namespace spillway::limits {

// It lowers the limit on memory and swap by a page, and raises it again. While there is room under
// that limit, neither write waits.
void wake_oom_waiters(const Cgroup& cgroup, const Charges& charges) {
  constexpr uint64_t kRoomToWake = 1 * kMiB;
  if (!charges.has_oom_waiters) {
    return;
  }
  const Path file = cgroup.folder() / kMemoryAndSwapLimit;
  // No other user can open this one, and so keep the lock.
  const Fd turn = open_or_nothing(cgroup.folder() / "cgroup.event_control", O_WRONLY);
  if (::flock(turn.get(), LOCK_EX | LOCK_NB) < 0) {
    return;  // `run` and the agent both do this, and neither must read the other's lower value.
  }
  const uint64_t both = read_limit(file);
  if (charges.resident + charges.swap + kRoomToWake <= both) {
    (void)write_limit(file, both - kPageSize);
    (void)write_limit(file, both);
  }
}

void update_nested_cgroups(const Cgroup& cgroup, const Label& label) {
  const std::string swappiness = read_setting(cgroup.folder() / kSwappiness);
  const auto oom_control = label.original.find(kOomControl);
  (void)for_each_cgroup(cgroup.folder(), [&](const Path& nested) {
    if (oom_control != label.original.end() && !read_label(nested)) {
      (void)write_file(nested / kSwappiness, swappiness);
      (void)write_file(nested / kOomControl, oom_control->second);
    }
  });
}

}  // namespace spillway::limits
