#include "os/file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>

namespace spillway {
namespace {

bool is_private_directory(const Path& path) {
  struct stat found {};
  return ::lstat(path.c_str(), &found) == 0 && S_ISDIR(found.st_mode) &&
         found.st_uid == ::geteuid() && (found.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

}  // namespace

Fd open_or_nothing(const Path& path, int flags, mode_t mode) {
  return Fd(::open(path.c_str(), flags | O_CLOEXEC, mode));
}

Result<std::vector<Path>> list_folder(const Path& folder) {
  std::vector<Path> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    entries.push_back(entry->path());
  }
  if (error) {
    return error_from_errno(error.value(), fmt::format("list {}", folder.string()));
  }
  return entries;
}

Result<Fd> open_file(const Path& path, int flags, mode_t mode) {
  Fd file = open_or_nothing(path, flags, mode);
  if (!file) {
    return errno_failure("open {}", path.string());
  }
  return file;
}

ssize_t read_at(const Fd& file, void* into, size_t bytes, off_t offset) {
  return ::pread(file.get(), into, bytes, offset);
}

Path path_to(const Fd& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

Result<std::string> read_file(const Path& path) {
  TRY_ASSIGN(const Fd file, open_file(path, O_RDONLY));
  std::string contents;
  std::array<char, 16384> buffer;
  while (true) {
    const ssize_t got =
        read_at(file, buffer.data(), buffer.size(), static_cast<off_t>(contents.size()));
    if (got == 0) {
      return contents;
    }
    if (got > 0) {
      contents.append(buffer.data(), got);
    } else if (errno != EINTR) {
      return errno_failure("{}: read", path.string());
    }
  }
}

Status write_file(const Path& path, std::string_view contents, mode_t mode) {
  TRY_ASSIGN(const Fd file, open_file(path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  while (!contents.empty()) {
    const ssize_t written = ::write(file.get(), contents.data(), contents.size());
    if (written >= 0) {
      contents.remove_prefix(written);
    } else if (errno != EINTR) {
      return errno_failure("write {}", path.string());
    }
  }
  return {};
}

Status replace_file(const Path& path, std::string_view contents) {
  const Path draft = path.string() + ".new";
  TRY(write_file(draft, contents));
  if (::rename(draft.c_str(), path.c_str()) != 0) {
    return errno_failure("replace {}", path.string());
  }
  return {};
}

Status make_directories(const Path& path) {
  std::error_code problem;
  std::filesystem::create_directories(path, problem);
  if (problem) {
    return error_from_errno(problem.value(), fmt::format("create {}", path.string()));
  }
  return {};
}

Status make_private_directory(const Path& path) {
  if (is_private_directory(path)) {
    return {};
  }
  TRY(make_directories(std::filesystem::absolute(path).parent_path()));
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return errno_failure("create {}", path.string());
  }
  if (!is_private_directory(path)) {
    return failure("{} is not a directory that only this user can write; remove it", path.string());
  }
  return {};
}

std::vector<Path> files_in_private_directory(const Path& path) {
  std::vector<Path> files;
  if (!is_private_directory(path)) {
    return files;
  }
  std::error_code problem;
  for (std::filesystem::directory_iterator next(path, problem);
       !problem && next != std::filesystem::directory_iterator(); next.increment(problem)) {
    files.push_back(next->path());
  }
  return files;
}

Result<std::shared_ptr<void>> map_shared_file(const Path& path, size_t size) {
  // In a place such as /dev/shm, any user can have come first.
  const auto is_ours = [](const struct stat& entry) {
    return entry.st_nlink == 1 && (entry.st_uid == 0 || entry.st_uid == ::geteuid());
  };
  struct stat found {};
  Path target = path;
  if (::lstat(path.c_str(), &found) == 0 && S_ISLNK(found.st_mode) && is_ours(found)) {
    std::error_code gone;
    target = path.parent_path() / std::filesystem::read_symlink(path, gone);
  }
  TRY_ASSIGN(const Fd file, open_file(target, O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK, 0600));
  if (::fstat(file.get(), &found) != 0 || !is_ours(found)) {
    return failure("another user owns {}, or it has a second name; remove it", path.string());
  }
  if (::ftruncate(file.get(), static_cast<off_t>(size)) != 0) {
    return errno_failure("size {}", path.string());
  }
  void* const start = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) {
    return errno_failure("map {}", path.string());
  }
  ::madvise(start, size, MADV_RANDOM);
  return std::shared_ptr<void>(start, [size](void* mapped) { ::munmap(mapped, size); });
}

}  // namespace spillway
