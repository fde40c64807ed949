#include "os/pid_file.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace spillway {
namespace {

constexpr struct flock kWholeFile = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

struct flock lock_on(const Path& path) {
  const Result<Fd> file = open_file(path, O_RDONLY);
  struct flock lock = kWholeFile;
  if (!file || ::fcntl(file->get(), F_GETLK, &lock) != 0) {
    lock.l_type = F_UNLCK;
  }
  return lock;
}

}  // namespace

Result<Fd> claim_pid_file(const Path& path) {
  if (lock_on(path).l_type == F_RDLCK) {
    ::unlink(path.c_str());  // Anybody can take such a lock, and no owner does.
  }
  TRY_ASSIGN(Fd file, open_file(path, O_WRONLY | O_CREAT, 0600));
  if (::fcntl(file.get(), F_SETLK, &kWholeFile) != 0) {
    return failure("already running as process {} (see {})", pid_file_owner(path).value_or(0),
                   path.string());
  }
  ::fchmod(file.get(), 0644);  // Only now can others open it.
  // Closing any other descriptor of this file would drop the lock, so write through this one.
  const std::string line = fmt::format("{}\n", ::getpid());
  if (::write(file.get(), line.data(), line.size()) < 0 ||
      ::ftruncate(file.get(), static_cast<off_t>(line.size())) != 0) {
    return errno_failure("write {}", path.string());
  }
  return file;
}

std::optional<pid_t> pid_file_owner(const Path& path) {
  const struct flock lock = lock_on(path);
  return lock.l_type == F_WRLCK ? std::optional(lock.l_pid) : std::nullopt;
}

}  // namespace spillway
