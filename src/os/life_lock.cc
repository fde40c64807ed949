#include "os/life_lock.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace spillway {
namespace {

struct flock one_byte_at(uint64_t offset) {
  return {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset), .l_len = 1};
}

uint64_t inode_of(const Fd& file) {
  struct stat found {};
  return ::fstat(file.get(), &found) == 0 ? found.st_ino : 0;
}

}  // namespace

LifeLock LifeLock::take(const Path& file, uint64_t random, Fd& holder) {
  const uint64_t place = random % INT64_MAX;
  Result<Fd> opened = open_file(file, O_RDWR | O_NOFOLLOW);
  struct flock range = one_byte_at(place);
  if (!opened || ::fcntl(opened->get(), F_OFD_SETLK, &range) != 0) {
    return {};
  }
  holder = *std::move(opened);
  return {inode_of(holder), place};
}

LifeLock::State LifeLock::state_in(const Path& file) const {
  const Result<Fd> opened = open_file(file, O_RDWR | O_NOFOLLOW);
  struct flock range = one_byte_at(offset);
  if (inode == 0 || !opened || inode_of(*opened) != inode ||
      ::fcntl(opened->get(), F_OFD_GETLK, &range) != 0) {
    return State::kUnknown;
  }
  return range.l_type == F_UNLCK ? State::kReleased : State::kHeld;
}

}  // namespace spillway
