#include "os/pid_file.h"

#include <fcntl.h>

namespace spillway {
namespace {

constexpr struct flock kWholeFile = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

}  // namespace

Result<Fd> claim_pid_file(const Path& path) {
  TRY_ASSIGN(Fd file, open_file(path, O_WRONLY | O_CREAT));
  if (::fcntl(file.get(), F_SETLK, &kWholeFile) != 0) {
    return failure("already running as process {} (see {})", pid_file_owner(path).value_or(0),
                   path.string());
  }
  // Closing any other descriptor of this file would drop the lock, so write through this one.
  const std::string line = fmt::format("{}\n", ::getpid());
  if (::write(file.get(), line.data(), line.size()) < 0 ||
      ::ftruncate(file.get(), static_cast<off_t>(line.size())) != 0) {
    return errno_failure("write {}", path.string());
  }
  return file;
}

std::optional<pid_t> pid_file_owner(const Path& path) {
  const Result<Fd> file = open_file(path, O_RDONLY);
  struct flock lock = kWholeFile;
  if (!file || ::fcntl(file->get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  return lock.l_pid;
}

}  // namespace spillway
