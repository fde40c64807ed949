#include "os/mapped_state_store.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "os/folder_lock.h"

namespace spillway {
namespace {

constexpr Duration kExitPatience = 5s;

}  // namespace

Result<std::unique_ptr<MappedStateStore>> MappedStateStore::open(const Path& folder) {
  TRY(make_private_directory(folder));
  // On a disk, a reboot would leave some of the stores and not others.
  if (struct statfs found{}; ::statfs(folder.c_str(), &found) != 0 ||
                             (found.f_type != RAMFS_MAGIC && found.f_type != TMPFS_MAGIC)) {
    return failure("{} must be on a ramfs or a tmpfs", folder.string());
  }
  TRY_ASSIGN(Fd lock, lock_or_inherit_folder(folder, kExitPatience));
  std::error_code problem;
  Path real_path = std::filesystem::canonical(folder, problem);
  if (problem) {
    return error_from_errno(problem.value(), "resolve " + folder.string());
  }
  return std::unique_ptr<MappedStateStore>(
      new MappedStateStore(std::move(real_path), std::move(lock)));
}

Status MappedStateStore::check_that_it_is_alone() const {
  return take_inherited_lock(lock_) ? Status()
                                    : Error{EWOULDBLOCK, "an earlier process has yet to end"};
}

Result<std::vector<std::string>> MappedStateStore::list() const {
  TRY_ASSIGN(const std::vector<Path> paths, list_folder(path_of(".")));
  std::vector<std::string> names(paths.size());
  std::ranges::transform(paths, names.begin(),
                         [](const Path& path) { return path.filename().string(); });
  std::ranges::sort(names);
  return names;
}

// Every byte is written, so that no later store can find the file system full.
Status MappedStateStore::write(const std::string& name, Bytes contents) {
  const std::string_view text(reinterpret_cast<const char*>(contents.data()), contents.size());
  Status written = write_file(path_of(kDraftFile), text, 0600);
  if (written) {
    written = rename(kDraftFile, name);
  }
  if (!written) {
    remove(kDraftFile);
    return error_from_errno(written.error().code, "write " + (folder_ / name).string());
  }
  return {};
}

Result<MappedFile> MappedStateStore::map(const std::string& name) {
  const Fd file = open_or_nothing(path_of(name), O_RDWR | O_NOFOLLOW);
  const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : -1;
  if (size == 0) {
    return MappedFile();
  }
  void* const start = size < 0 ? MAP_FAILED
                               : ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                        MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (start == MAP_FAILED) {
    return errno_failure("open {}", (folder_ / name).string());
  }
  return MappedFile{{start, [size](void* mapped) { ::munmap(mapped, size); }},
                    {static_cast<std::byte*>(start), static_cast<size_t>(size)}};
}

Result<uint64_t> MappedStateStore::inode_of(const std::string& name) const {
  struct stat file {};
  if (::lstat(path_of(name).c_str(), &file) != 0) {
    return errno_failure("look at {}", (folder_ / name).string());
  }
  return file.st_ino;
}

Result<uint64_t> MappedStateStore::next_inode() {
  remove(kDraftFile);
  TRY(write_file(path_of(kDraftFile), "", 0600));
  return inode_of(kDraftFile);
}

Status MappedStateStore::rename(const std::string& from, const std::string& to) {
  if (::rename(path_of(from).c_str(), path_of(to).c_str()) != 0) {
    return errno_failure("replace {}", (folder_ / to).string());
  }
  return {};
}

void MappedStateStore::remove(const std::string& name) {
  ::unlinkat(lock_.get(), name.c_str(), 0);
}

}  // namespace spillway
