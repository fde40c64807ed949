// Preloaded into a pager, makes it stall while $STALL_TRIGGER exists, between listing the processes
// of the cgroups beneath its container and those of the container's own.

#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

extern "C" int open(const char* path, int flags, int mode) {
  constexpr useconds_t kStall = 20'000;
  const std::string_view name = path;
  if (name.ends_with("/cgroup.procs") && (flags & O_ACCMODE) == O_RDONLY &&
      access(getenv("STALL_TRIGGER"), F_OK) == 0) {
    usleep(kStall);
  }
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}
