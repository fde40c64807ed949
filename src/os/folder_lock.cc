#include "os/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <thread>

#include "base/text.h"
#include "os/process_identity.h"

namespace spillway {
namespace {

constexpr Duration kFolderLockPoll = 2ms;
// Most exits take no longer, and reading /proc/locks holds up every lock of the host.
constexpr Duration kUsualExit = 100ms;

Error folder_in_use(const Path& folder) {
  return Error{EWOULDBLOCK, fmt::format("another process is using {}", folder.string())};
}

bool flock_within(const Fd& folder, Duration patience) {
  const Instant end = monotonic_now() + patience;
  while (::flock(folder.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (monotonic_now() >= end) {
      return false;
    }
    std::this_thread::sleep_for(kFolderLockPoll);
  }
  return true;
}

// Zero if it is unknown.
pid_t flock_holder_of(const Fd& folder) {
  struct stat found {};
  ::fstat(folder.get(), &found);
  const std::string file =
      fmt::format(" {:02x}:{:02x}:{} ", major(found.st_dev), minor(found.st_dev), found.st_ino);
  const std::string locks = read_file("/proc/locks").value_or("");
  for (const std::string_view line : split(locks, '\n')) {
    if (line.find(file) != std::string_view::npos &&
        line.find(": FLOCK") != std::string_view::npos) {
      return static_cast<pid_t>(number_after(line, "WRITE").value_or(0));
    }
  }
  return 0;
}

// Heirs, and those who may become one, have a shared record lock, which no flock conflicts with.
int16_t heirs_lock(const Fd& folder, int command, int16_t type) {
  struct flock whole = {.l_type = type};
  return ::fcntl(folder.get(), command, &whole) == 0 ? whole.l_type : int16_t{F_UNLCK};
}

}  // namespace

Result<Fd> lock_folder(const Path& folder, Duration patience) {
  TRY_ASSIGN(Fd lock, open_file(folder, O_RDONLY | O_DIRECTORY));
  if (!flock_within(lock, patience)) {
    return folder_in_use(folder);
  }
  return lock;
}

Result<Fd> lock_or_inherit_folder(const Path& folder, Duration patience) {
  TRY_ASSIGN(Fd lock, open_file(folder, O_RDONLY | O_DIRECTORY));
  const Instant end = monotonic_now() + patience;
  for (bool is_last_try = false; !is_last_try; std::this_thread::sleep_for(kFolderLockPoll)) {
    is_last_try = monotonic_now() >= end;
    heirs_lock(lock, F_OFD_SETLK, F_RDLCK);
    if (heirs_lock(lock, F_OFD_GETLK, F_WRLCK) == F_UNLCK &&
        (flock_within(lock, kUsualExit) || is_kept_only_by_disk(flock_holder_of(lock)))) {
      take_inherited_lock(lock);
      return lock;
    }
    heirs_lock(lock, F_OFD_SETLK, F_UNLCK);
  }
  return folder_in_use(folder);
}

bool take_inherited_lock(const Fd& folder) {
  const bool is_taken = flock_within(folder, 0s);
  if (is_taken) {
    heirs_lock(folder, F_OFD_SETLK, F_UNLCK);
  }
  return is_taken;
}

}  // namespace spillway
