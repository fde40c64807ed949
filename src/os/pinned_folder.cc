#include "os/pinned_folder.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

namespace spillway {
namespace {

static_assert(offsetof(FolderHandle, bytes) == sizeof(file_handle) &&
              sizeof(FolderHandle::bytes) == MAX_HANDLE_SZ);

file_handle* for_kernel(FolderHandle& handle) {
  return reinterpret_cast<file_handle*>(&handle);
}

}  // namespace

Status set_pinned(const Path& folder, bool is_pinned) {
  TRY_ASSIGN(const Fd opened, open_file(folder, O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
  int flags = 0;
  ::ioctl(opened.get(), FS_IOC_GETFLAGS, &flags);  // If this fails, the folder has none.
  if (((flags & FS_APPEND_FL) != 0) == is_pinned) {
    return {};
  }
  flags ^= FS_APPEND_FL;
  if (::ioctl(opened.get(), FS_IOC_SETFLAGS, &flags) != 0) {
    return errno_failure("chattr {}a {}", is_pinned ? '+' : '-', present_path_of(opened).string());
  }
  return {};
}

FolderHandle FolderHandle::of(const Fd& folder) {
  FolderHandle handle{.size = MAX_HANDLE_SZ};
  int mount = 0;
  return ::name_to_handle_at(folder.get(), "", for_kernel(handle), &mount, AT_EMPTY_PATH) == 0
             ? handle
             : FolderHandle();
}

// No rename leaves a file system, so some part of the old path still leads into the right one.
Result<Fd> find_folder(const Path& path, FolderHandle handle) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
  for (Path above = path; handle.size != 0 && above.has_relative_path();) {
    above = above.parent_path();
    const Fd file_system = open_or_nothing(above, kFlags);
    Fd found(::open_by_handle_at(file_system.get(), for_kernel(handle), kFlags));
    if (found && present_path_of(found).filename() == path.filename()) {
      return found;
    }
  }
  return open_file(path, kFlags | O_NOFOLLOW);
}

Path present_path_of(const Fd& folder) {
  std::error_code unknown;
  return std::filesystem::read_symlink(path_to(folder), unknown);
}

}  // namespace spillway
