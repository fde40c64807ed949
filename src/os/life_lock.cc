#include "os/life_lock.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <bit>

namespace spillway {
namespace {

struct flock one_byte_at(uint64_t offset) {
  return {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset), .l_len = 1};
}

uint64_t id_of(const Fd& file) {
  struct stat found {};
  uint64_t random = 0;
  const bool is_whole =
      std::cmp_equal(::pread(file.get(), &random, sizeof random, 0), sizeof random);
  return is_whole && ::fstat(file.get(), &found) == 0
             ? random + found.st_ino + std::rotl(found.st_dev, 32)
             : 0;
}

}  // namespace

Status LifeLock::create_file(const Path& file, uint64_t random) {
  TRY_ASSIGN(const Fd opened, open_file(file, O_RDWR | O_CREAT | O_NOFOLLOW, 0600));
  if (id_of(opened) == 0) {
    std::ignore = ::pwrite(opened.get(), &random, sizeof random, 0);  // Else locks tell nothing.
  }
  return {};
}

LifeLock LifeLock::take(const Path& file, uint64_t random, Fd& holder) {
  const uint64_t place = random % INT64_MAX;
  Result<Fd> opened = open_file(file, O_RDWR | O_NOFOLLOW);
  struct flock range = one_byte_at(place);
  if (!opened || ::fcntl(opened->get(), F_OFD_SETLK, &range) != 0) {
    return {};
  }
  holder = *std::move(opened);
  return {id_of(holder), place};
}

LifeLock::State LifeLock::state_in(const Path& file) const {
  const Result<Fd> opened = open_file(file, O_RDONLY | O_NOFOLLOW);
  struct flock range = one_byte_at(offset);
  if (file_id == 0 || !opened || id_of(*opened) != file_id ||
      ::fcntl(opened->get(), F_OFD_GETLK, &range) != 0) {
    return State::kUnknown;
  }
  return range.l_type == F_UNLCK ? State::kReleased : State::kHeld;
}

}  // namespace spillway
