// Preloaded into a pager, holds its scanner for as long as $STALL_TRIGGER exists, between listing
// the container's processes and looking at the first. It then writes a byte to that file.

#include <linux/fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <string_view>
#include <utility>

extern "C" int open(const char* path, int flags, int mode) {
  thread_local bool has_just_listed = false;
  const std::string_view name = path;
  std::array<char, 16> thread{};
  prctl(PR_GET_NAME, thread.data());
  if (name.ends_with("/cgroup.procs")) {
    has_just_listed = std::string_view(thread.data()) == "process-scanner";
  } else if (name.ends_with("/stat") && name.find("/task/") == name.npos &&
             std::exchange(has_just_listed, false)) {
    const char* const trigger = getenv("STALL_TRIGGER");
    for (; truncate(trigger, 1) == 0; usleep(1000)) {
    }
  }
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}
