#include "container/openings.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <thread>

#include "base/clock.h"
#include "container/procfs.h"

namespace spillway {

bool opens_to_write(pid_t thread) {
  constexpr int kMostLooksAtAThread = 1000;
  std::optional<SleepingCall> call;
  for (int looks = 0; looks < kMostLooksAtAThread && !(call = sleeping_call(thread)); ++looks) {
    std::this_thread::sleep_for(100us);
  }
  if (!call) {
    return true;
  }
  uint64_t flags = O_RDONLY;
  switch (call->number) {
    case SYS_creat:
      return true;
    case SYS_open:
      flags = call->arguments[1];
      break;
    case SYS_openat:
      flags = call->arguments[2];
      break;
    case SYS_openat2:
      read_at(open_or_nothing(proc_path(thread, "mem"), O_RDONLY), &flags, sizeof flags,
              static_cast<off_t>(call->arguments[2]));
      break;
    default:
      break;
  }
  return (flags & (O_WRONLY | O_TRUNC)) != 0;
}

}  // namespace spillway
