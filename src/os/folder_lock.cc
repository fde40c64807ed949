#include "os/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

namespace spillway {
namespace {

constexpr Duration kFolderLockPoll = 2ms;

}  // namespace

Result<Fd> lock_folder(const Path& folder, Duration patience) {
  TRY_ASSIGN(Fd lock, open_file(folder, O_RDONLY | O_DIRECTORY));
  const Instant end = monotonic_now() + patience;
  while (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (monotonic_now() >= end) {
      return Error{EWOULDBLOCK, fmt::format("another process is using {}", folder.string())};
    }
    std::this_thread::sleep_for(kFolderLockPoll);
  }
  return lock;
}

}  // namespace spillway
