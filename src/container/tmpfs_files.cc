#include "container/tmpfs_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <set>

#include "base/size.h"
#include "base/text.h"
#include "container/procfs.h"

namespace spillway {
namespace {

// An overlay's file may be that of a tmpfs beneath it.
constexpr std::array kTypesWithTmpfsFiles = {"tmpfs", "devtmpfs", "rootfs", "overlay"};

// The kernel writes a space as \040.
std::string without_octal_escapes(std::string text) {
  for (size_t at = 0; (at = text.find('\\', at)) != std::string::npos; ++at) {
    text.replace(at, 4, 1, static_cast<char>(to_number(text.substr(at + 1, 3), 8)));
  }
  return text;
}

struct Mount {
  std::string device;  // As in "0:25".
  Path place;
  std::string type;
};

Result<std::vector<Mount>> mounts_seen_by(pid_t thread) {
  TRY_ASSIGN(const std::string table, read_file(proc_path(thread, "mountinfo")));
  std::vector<Mount> mounts;
  for (const std::string_view line : split(table, '\n')) {
    const std::vector<std::string_view> words = split(line, ' ');
    mounts.push_back({.device = std::string(words.at(2)),
                      .place = without_octal_escapes(std::string(words.at(4))),
                      .type = std::string(split(line.substr(line.find(" - ")), ' ').at(1))});
  }
  return mounts;
}

}  // namespace

// A memfd is on no mount that is listed, and nor is a file that was opened before a chroot.
Result<std::vector<Path>> possible_open_tmpfs_files(pid_t thread) {
  std::set<std::string> others;
  for (const pid_t viewer : {thread, ::getpid()}) {
    TRY_ASSIGN(const std::vector<Mount> mounts, mounts_seen_by(viewer));
    for (const Mount& mount : mounts) {
      if (std::ranges::count(kTypesWithTmpfsFiles, mount.type) == 0) {
        others.insert(mount.device);
      }
    }
  }
  TRY_ASSIGN(std::vector<Path> descriptors, list_folder(proc_path(thread, "fd")));
  std::erase_if(descriptors, [&](const Path& descriptor) {
    struct statx file {};
    return ::statx(AT_FDCWD, descriptor.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &file) == 0 &&
           (!S_ISREG(file.stx_mode) ||
            others.contains(fmt::format("{}:{}", file.stx_dev_major, file.stx_dev_minor)));
  });
  return descriptors;
}

Result<std::vector<Path>> tmpfs_mounts(pid_t thread) {
  TRY_ASSIGN(const std::vector<Mount> mounts, mounts_seen_by(thread));
  std::vector<Path> places;
  for (const Mount& mount : mounts) {
    if (mount.type == "tmpfs") {
      places.push_back(proc_path(thread, "root") / mount.place.relative_path());
    }
  }
  return places;
}

// Its owner may put anything in its place, so it is looked at before it is really opened.
Result<Fd> open_tmpfs_file(const Path& path) {
  const Result<Fd> place = open_file(path, O_PATH);
  if (!place) {
    return place.error().code == ENOENT ? Result<Fd>(Fd()) : place.error();
  }
  struct stat file {};
  struct statfs system {};
  if (::fstat(place->get(), &file) != 0 || ::fstatfs(place->get(), &system) != 0) {
    return errno_failure("examine {}", path.string());
  }
  if (!S_ISREG(file.st_mode) ||
      (system.f_type != TMPFS_MAGIC && system.f_type != OVERLAYFS_SUPER_MAGIC)) {
    return Fd();
  }
  return open_file(path_to(*place), O_RDONLY | O_NOATIME | O_NONBLOCK);
}

// The kernel tells that only of a mapping.
Result<uint64_t> bytes_in_swap(const Fd& tmpfs_file) {
  struct stat file {};
  if (::fstat(tmpfs_file.get(), &file) != 0) {
    return errno_failure("examine a tmpfs file");
  }
  if (file.st_size == 0 || file.st_blocks == 0) {
    return 0;
  }
  void* const start = ::mmap(nullptr, file.st_size, PROT_NONE, MAP_SHARED, tmpfs_file.get(), 0);
  if (start == MAP_FAILED) {
    return errno_failure("map a tmpfs file");
  }
  const Result<std::string> own = read_file("/proc/self/smaps");
  ::munmap(start, file.st_size);
  TRY(own);
  const size_t at = own->find(fmt::format("\n{:08x}-", reinterpret_cast<uintptr_t>(start)));
  const std::optional<uint64_t> kib =
      at == std::string::npos ? std::nullopt : number_after(own->substr(at), "\nSwap:");
  if (!kib) {
    return failure("/proc/self/smaps does not say what a mapping has in swap");
  }
  return *kib * kKiB;
}

}  // namespace spillway
