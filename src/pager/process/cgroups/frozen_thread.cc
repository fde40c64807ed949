#include "pager/process/cgroups/frozen_thread.h"

#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/clock.h"
#include "container/cgroups/hierarchy.h"

namespace spillway {

Result<FrozenThread> FrozenThread::freeze(pid_t thread) {
  TRY_ASSIGN(const Path usual, cgroup_of(thread));
  const Path freezer = usual / fmt::format("spillway-frozen-thread-{}", thread);
  if (::mkdir(freezer.c_str(), 0755) < 0) {
    return errno_failure("create {}", freezer.string());
  }
  FrozenThread frozen(thread, freezer);
  TRY(write_file(freezer / "cgroup.type", "threaded"));
  TRY(write_file(freezer / "cgroup.freeze", "1"));
  TRY(write_file(freezer / "cgroup.threads", std::to_string(thread)));
  return frozen;
}

FrozenThread::~FrozenThread() {
  if (freezer_.empty()) {
    return;
  }
  // Moving it back thaws it, so that it never runs in this cgroup.
  if (!write_file(freezer_.parent_path() / "cgroup.threads", std::to_string(thread_))) {
    (void)write_file(freezer_ / "cgroup.freeze", "0");
  }
  // A thread that has been killed may still be on its way out.
  const Instant deadline = monotonic_now() + 1s;
  while (::rmdir(freezer_.c_str()) < 0 && errno == EBUSY && monotonic_now() < deadline) {
    std::this_thread::sleep_for(100us);
  }
}

}  // namespace spillway
