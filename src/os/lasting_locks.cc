#include "os/lasting_locks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <bit>
#include <optional>

namespace spillway {
namespace {

struct flock lock_for(uint64_t number, int16_t type) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(number % INT64_MAX),
          .l_len = 1};
}

std::optional<bool> is_locked(const Fd& file, uint64_t number) {
  struct flock range = lock_for(number, F_WRLCK);
  if (::fcntl(file.get(), F_OFD_GETLK, &range) != 0) {
    return std::nullopt;
  }
  return range.l_type != F_UNLCK;
}

}  // namespace

LastingLocks::LastingLocks(const Path& path, IfMissing if_missing) {
  const int flags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK;
  file_ = open_or_nothing(path, flags);
  if (!file_ && if_missing == IfMissing::kCreate) {
    file_ = open_or_nothing(path, flags | O_CREAT, 0600);
  }
  struct statx found {};
  if (file_ && ::statx(file_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                       STATX_INO | STATX_CTIME | STATX_BTIME, &found) == 0) {
    // No program that copies files can set either.
    const auto& made = (found.stx_mask & STATX_BTIME) != 0 ? found.stx_btime : found.stx_ctime;
    const uint64_t time = static_cast<uint64_t>(made.tv_sec) * 1'000'000'000 + made.tv_nsec;
    identity_ = {time ^ std::rotl<uint64_t>(found.stx_ino, 32),
                 makedev(found.stx_dev_major, found.stx_dev_minor)};
  }
}

void LastingLocks::hold(uint64_t number) const {
  struct flock range = lock_for(number, F_RDLCK);
  std::ignore = ::fcntl(file_.get(), F_OFD_SETLK, &range);  // Whoever relies on it checks.
}

bool LastingLocks::is_held(uint64_t number) const {
  return is_locked(file_, number) == true;
}

bool LastingLocks::is_free(uint64_t number) const {
  return is_locked(file_, number) == false;
}

}  // namespace spillway
