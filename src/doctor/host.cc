#include "doctor/host.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "os/huge_page_memory.h"

namespace spillway::doctor {
namespace {

// The directory itself may be left for the agent to make.
Path nearest_existing(Path path) {
  for (std::error_code absent; path.has_relative_path() && !exists(path, absent);) {
    path = path.parent_path();
  }
  return path;
}

}  // namespace

Findings check_huge_pages() {
  Findings findings;
  if (!may_have_huge_pages()) {
    findings.push_back(warning(
        "without huge pages, giving lent memory back takes 8 processors a second for each 30 GB",
        "echo madvise >/sys/kernel/mm/transparent_hugepage/enabled"));
  }
  return findings;
}

Findings check_cgroups() {
  const Result<Path> own = Cgroup::path_of(::getpid());
  if (!own) {
    return {failed(own.error().message, "")};
  }
  const Result<std::string> controllers = read_file(*own / "cgroup.controllers");
  if (controllers && controllers->find("memory") == std::string::npos) {
    return {failed(fmt::format("{} does not have the memory controller", own->string()),
                   "use `systemd-run --scope -p Delegate=yes`, and boot without cgroup_disable")};
  }
  if (::access(own->c_str(), W_OK) < 0) {
    return {failed(errno_failure("cannot make a cgroup in {}", own->string()).message,
                   "run as root, with the cgroup file system writable")};
  }
  return {good(fmt::format("version {}, with the memory controller", controllers ? 2 : 1))};
}

Findings check_disk(const Path& directory, uint64_t lendable_bytes, uint64_t floor_percent) {
  constexpr const char* kUseAnother = "set disk_directory to a place on a local disk, best an SSD";
  std::string name = nearest_existing(directory) / "doctor-XXXXXX";
  const Fd file(::mkostemp(name.data(), O_CLOEXEC));
  if (!file) {
    return {failed(errno_failure("cannot write in {}", directory.string()).message, kUseAnother)};
  }
  ::unlink(name.c_str());
  struct statfs disk {};
  ::fstatfs(file.get(), &disk);
  if (disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC) {
    return {failed(fmt::format("{} is in memory, so parking there frees none", directory.string()),
                   kUseAnother)};
  }
  if (::fcntl(file.get(), F_SETFL, O_DIRECT) < 0) {
    return {warning(fmt::format("{} has no direct I/O, so writing there takes up memory too",
                                directory.string()),
                    kUseAnother)};
  }
  const uint64_t floor = lendable_bytes != 0 ? disk.f_blocks * floor_percent / 100 : 0;
  const uint64_t free = minus_or_zero(disk.f_bavail, floor) * disk.f_frsize;
  const std::string room = fmt::format("{} has {} free{}", directory.string(), format_size(free),
                                       floor != 0 ? " above `disk_floor_percent`" : "");
  if (free < lendable_bytes) {
    return {warning(
        fmt::format("{}, too little to park the {} on offer", room, format_size(lendable_bytes)),
        "make room, or lend less: a slab that could not be parked is not lent")};
  }
  return {good(room + ", and direct I/O")};
}

}  // namespace spillway::doctor
