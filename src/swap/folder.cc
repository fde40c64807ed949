#include "swap/folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/vfs.h>

#include "base/text.h"

namespace spillway::swap::folder {
namespace {

const Path kSwitchLock = "/run/spillway-swap.lock";
const Path kServerLock = kRoot / "server.lock";
const Path kMountedByUs = kRoot / "mounted";
constexpr struct flock kExclusive = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

Path area_folder(uint32_t area) {
  return kRoot / fmt::format("area{}", area);
}

bool is_ramfs() {
  struct statfs system {};
  return ::statfs(kRoot.c_str(), &system) == 0 && system.f_type == RAMFS_MAGIC;
}

}  // namespace

Path device_of(uint32_t area) {
  return area_folder(area) / "device";
}

Path volume_of(uint32_t area) {
  return area_folder(area) / "volume";
}

Result<Fd> lock() {
  TRY_ASSIGN(Fd file, open_file(kSwitchLock, O_WRONLY | O_CREAT, 0600));
  if (::flock(file.get(), LOCK_EX) != 0) {
    return errno_failure("lock {}", kSwitchLock.string());
  }
  return file;
}

Status create(const Settings& settings) {
  TRY(make_directories(kRoot));
  if (!is_ramfs()) {
    if (::mount("spillway", kRoot.c_str(), "ramfs", MS_NOSUID, "mode=0700") != 0) {
      return errno_failure("mount a ramfs on {}", kRoot.string());
    }
    TRY(write_file(kMountedByUs, ""));
  }
  TRY(replace_file(kSettings, settings.to_string()));
  for (uint32_t area = 0; area < settings.areas; ++area) {
    TRY(make_directories(device_of(area)));
    TRY(make_directories(volume_of(area)));
  }
  return {};
}

Status remove() {
  const bool unmount = has(kMountedByUs);
  TRY_ASSIGN(std::vector<Path> entries, list_folder(kRoot));
  // The settings go last, so that a removal which is cut short is taken up again.
  std::partition(entries.begin(), entries.end(),
                 [](const Path& entry) { return entry != kSettings; });
  for (const Path& entry : entries) {
    if (std::error_code problem; std::filesystem::remove_all(entry, problem), problem) {
      return error_from_errno(problem.value(), fmt::format("remove {}", entry.string()));
    }
  }
  if (unmount && (::umount2(kRoot.c_str(), MNT_DETACH) != 0 || ::rmdir(kRoot.c_str()) != 0)) {
    return errno_failure("unmount {}", kRoot.string());
  }
  return {};
}

bool has(const Path& file) {
  return ::access(file.c_str(), F_OK) == 0;
}

bool is_created() {
  return has(kSettings);
}

Result<Settings> read_settings() {
  TRY_ASSIGN(const std::string text, read_file(kSettings));
  return Settings::parse(text);
}

std::vector<Path> listed_nodes() {
  const std::string text = read_file(kOn).value_or("");
  const std::vector<std::string_view> lines = split(text, '\n');
  return {lines.begin(), lines.end()};
}

Result<Fd> claim_for_server() {
  TRY_ASSIGN(Fd file, open_file(kServerLock, O_WRONLY | O_CREAT, 0600));
  if (::fcntl(file.get(), F_OFD_SETLK, &kExclusive) != 0) {
    return errno_failure("lock {}", kServerLock.string());
  }
  return file;
}

// In doubt there is one: the other answer gets a swap cleared.
bool has_server() {
  const Result<Fd> file = open_file(kServerLock, O_RDONLY);
  if (!file) {
    return file.error().code != ENOENT;
  }
  struct flock held = kExclusive;
  return ::fcntl(file->get(), F_OFD_GETLK, &held) != 0 || held.l_type != F_UNLCK;
}

}  // namespace spillway::swap::folder
