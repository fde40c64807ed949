#include "doctor/host.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

#include <thread>

#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "container/dumps/core_file.h"
#include "container/dumps/dump_notices.h"
#include "container/memory/memory_view.h"
#include "os/threads.h"
#include "pager/pager.h"

namespace spillway::doctor {
namespace {

constexpr uint64_t kPtraceForbidden = 3;
// A donor has two connections for each volume, and a pager a few descriptors for each process.
constexpr rlim_t kEnoughDescriptors = 16384;

std::string read_setting(const Path& file) {
  return read_file(file).value_or("");
}

bool has_capability(unsigned capability) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  ::syscall(SYS_capget, &header, sets.data());
  return (sets[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) != 0;
}

bool may_trace() {
  return ::geteuid() == 0 && has_capability(CAP_SYS_PTRACE);
}

bool may_run_first() {
  bool allowed = false;
  std::thread([&] {
    run_first(::pthread_self());
    allowed = (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO;
  }).join();
  return allowed;
}

Finding check_paging() {
  utsname system{};
  ::uname(&system);
  // Without the privilege, userfaultfd would be refused on any kernel.
  const Status able = may_trace() ? pager::Pager::check_host() : MemoryView::check_support();
  if (!able) {
    return failed(fmt::format("Linux {} can lend memory, but not page programs", system.release),
                  able.error().message);
  }
  return good(fmt::format("Linux {} {}", system.release,
                          may_trace() ? "can page programs" : "is new enough to page programs"));
}

// The directory itself may be left for the agent to make.
Path nearest_existing(Path path) {
  for (std::error_code absent; path.has_relative_path() && !exists(path, absent);) {
    path = path.parent_path();
  }
  return path;
}

}  // namespace

Findings check_kernel() {
  return {check_paging()};
}

Findings check_huge_pages() {
  Findings findings;
  const Path huge_pages = "/sys/kernel/mm/transparent_hugepage/enabled";
  if (read_setting(huge_pages).find("[never]") != std::string::npos) {
    findings.push_back(warning("without huge pages, giving lent memory back is ten times slower",
                               fmt::format("echo madvise >{}", huge_pages.string())));
  }
  return findings;
}

Findings check_core_dumps() {
  const auto banned = [](const Error& why, std::string_view remedy) -> Findings {
    return {
        warning(fmt::format("a paged program will not dump core: {}", why.message),
                fmt::format("{}; or take cores with zeros in them, by --partial-cores", remedy))};
  };
  if (const auto pattern = CoreFile::pattern(); !pattern) {
    return banned(pattern.error(), "set that sysctl to a path, such as /var/crash/core.%e.%p");
  }
  if (const auto notices = DumpNotices::subscribe(); !notices && may_trace()) {
    return banned(notices.error(), "run Spillway in the host's PID and network namespaces");
  }
  return {good("a paged program's core dump will be complete")};
}

Findings check_privileges() {
  if (!may_trace()) {
    return {failed("paging needs root, with CAP_SYS_PTRACE", "run this again with sudo")};
  }
  Findings findings;
  if (to_number(read_setting("/proc/sys/kernel/yama/ptrace_scope")) == kPtraceForbidden) {
    findings.push_back(failed("ptrace is forbidden, even to root",
                              "set the sysctl kernel.yama.ptrace_scope to 2 or less, and reboot"));
  }
  if (!open_file("/dev/userfaultfd", O_RDWR)) {
    findings.push_back(
        failed("/dev/userfaultfd cannot be opened, so only privileged programs can be paged",
               "make that device available: outside a container, and without PrivateDevices="));
  }
  if (!may_run_first()) {
    findings.push_back(warning(
        "without real-time priority, a burst is likelier to overrun a limit, and munmap is slow",
        "grant CAP_SYS_NICE, and on cgroup v1 some cpu.rt_runtime_us"));
  }
  if (rlimit limit{};
      ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_max < kEnoughDescriptors) {
    findings.push_back(
        warning(fmt::format("a process may have only {} descriptors", limit.rlim_max),
                fmt::format("raise `ulimit -Hn` to {} or more", kEnoughDescriptors)));
  }
  return findings.empty() ? Findings{good("root, with ptrace, userfaultfd and real-time priority")}
                          : findings;
}

Findings check_cgroups(EngineKind engine) {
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
  if (engine == EngineKind::kUserfaultfd && controllers && !has_capability(CAP_SYS_RESOURCE)) {
    return {warning("on version 2, one very large read() can get a container OOM-killed",
                    "grant CAP_SYS_RESOURCE, with which the pager prevents that")};
  }
  return {good(fmt::format("version {}, with the memory controller", controllers ? 2 : 1))};
}

Findings check_disk(const Path& directory, uint64_t lendable_bytes) {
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
  const uint64_t free = disk.f_bavail * disk.f_frsize;
  const std::string room = fmt::format("{} has {} free", directory.string(), format_size(free));
  if (free < lendable_bytes) {
    return {warning(
        fmt::format("{}, too little to park the {} on offer", room, format_size(lendable_bytes)),
        "make room, or lend less: a slab that could not be parked is not lent")};
  }
  return {good(room + ", and direct I/O")};
}

}  // namespace spillway::doctor
