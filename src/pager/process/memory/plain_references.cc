#include "pager/process/memory/plain_references.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/clock.h"
#include "container/procfs.h"

namespace spillway {
namespace {

namespace fs = std::filesystem;

// Whose pages may be held, from fewest to most. A read from NFS can outlive its descriptor, so
// there is no telling by those; a FUSE server's buffer is held only while it reads its device.
enum class Exposure : uint8_t { kNobody, kFuseServers, kEverybody };

constexpr std::array kDrivers = {"/sys/class/cuse", "/sys/class/ublk-char",
                                 "/sys/module/vhost_scsi"};
// It exists once the kernel has TLS, whether as a module or built in.
constexpr const char* kTlsStatistics = "/proc/net/tls_stat";
constexpr uint32_t kFuseMajor = 10;
constexpr uint32_t kFuseMinor = 229;
// To look at more would take longer than a reference check of the pages.
constexpr off_t kMostDescriptors = 128;
// A FUSE connection is listed a moment after its device, so that may first be taken for worse.
constexpr Duration kWorstVerdictLifetime = 1s;

// A block device is listed as "8:0". Nearly all else is a network or FUSE file system, as "0:53" or
// "ceph-1", and one that we do not know is not trusted.
Exposure exposure_to(const std::string& backing_device) {
  if (backing_device.starts_with("0:")) {
    const Path connection = "/sys/fs/fuse/connections/" + backing_device.substr(2);
    return ::access(connection.c_str(), F_OK) == 0 ? Exposure::kFuseServers : Exposure::kEverybody;
  }
  if (backing_device.ends_with("-fuseblk")) {
    return Exposure::kFuseServers;
  }
  const bool local = backing_device.starts_with("btrfs-") ||
                     backing_device.find_first_not_of("0123456789:") == std::string::npos;
  return local ? Exposure::kNobody : Exposure::kEverybody;
}

// The list is the whole host's, in whatever namespace a file system is mounted.
Exposure look_at_host() {
  Exposure worst = Exposure::kNobody;
  std::error_code error;
  for (fs::directory_iterator device("/sys/class/bdi", error);
       !error && device != fs::directory_iterator(); device.increment(error)) {
    worst = std::max(worst, exposure_to(device->path().filename()));
  }
  const auto in_use = [&](const char* driver) { return !fs::is_empty(driver, error) && !error; };
  const bool has_tls = ::access(kTlsStatistics, F_OK) == 0;
  return error || has_tls || std::ranges::any_of(kDrivers, in_use) ? Exposure::kEverybody : worst;
}

Exposure exposure_of_host() {
  using Count = std::array<char, 24>;
  // The kernel counts every device and module that comes or goes.
  static const Fd counter(::open("/sys/kernel/uevent_seqnum", O_RDONLY | O_CLOEXEC));
  static std::mutex mutex;
  static Count last_count{};
  static Instant looked_at{};
  static Exposure exposure = Exposure::kEverybody;

  const std::lock_guard lock(mutex);
  Count count{};
  if (::pread(counter.get(), count.data(), count.size(), 0) <= 0) {
    return Exposure::kEverybody;
  }
  if (std::exchange(last_count, count) != count ||
      (exposure == Exposure::kEverybody && monotonic_now() - looked_at > kWorstVerdictLifetime)) {
    exposure = look_at_host();
    looked_at = monotonic_now();
  }
  return exposure;
}

bool is_fuse_device(const Path& link) {
  struct statx file {};
  return ::statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &file) == 0 &&
         S_ISCHR(file.stx_mode) && file.stx_rdev_major == kFuseMajor &&
         file.stx_rdev_minor == kFuseMinor;
}

// The folder's size is the number of descriptors. There are none once the first thread has exited.
bool may_serve_fuse(pid_t process) {
  const Path folder = proc_path(process, "fd");
  if (struct stat status{}; ::stat(folder.c_str(), &status) < 0 || status.st_size == 0 ||
                            status.st_size > kMostDescriptors) {
    return true;
  }
  std::error_code error;
  fs::directory_iterator link(folder, error);
  while (!error && link != fs::directory_iterator() && !is_fuse_device(link->path())) {
    link.increment(error);
  }
  return error || link != fs::directory_iterator();
}

}  // namespace

bool may_be_held_by_plain_references(pid_t process) {
  const Exposure exposure = exposure_of_host();
  return exposure == Exposure::kFuseServers ? may_serve_fuse(process)
                                            : exposure == Exposure::kEverybody;
}

// A request to migrate no pages does that.
void drain_page_batches() {
  const int node = 0;
  ::syscall(SYS_move_pages, 0, 0, nullptr, &node, nullptr, 0);
}

}  // namespace spillway
