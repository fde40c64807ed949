#include "swap/swap_users.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>

#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "container/procfs.h"

namespace spillway::swap {
namespace {

// A process that has ended, or a descriptor that has been closed, needs nothing.
Result<bool> false_if_gone(const Result<bool>& needs) {
  return !needs && (needs.error().code == ENOENT || needs.error().code == ESRCH) ? false : needs;
}

// The kernel tells that only of a mapping.
Result<bool> file_has_pages_in_swap(const Path& path, size_t size) {
  TRY_ASSIGN(const Fd file, open_file(path, O_RDONLY | O_NONBLOCK));
  void* const start = ::mmap(nullptr, size, PROT_NONE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) {
    return errno_failure("map {}", path.string());
  }
  const Result<std::string> own = read_file("/proc/self/smaps");
  ::munmap(start, size);
  TRY(own);
  const size_t at = own->find(fmt::format("\n{:08x}-", reinterpret_cast<uintptr_t>(start)));
  return at == std::string::npos || number_after(std::string_view(*own).substr(at), "Swap:") != 0;
}

// `mounts` is the process's mountinfo. No call here waits for a network's file system.
Result<bool> is_file_in_swap(const Path& descriptor, std::string_view mounts) {
  struct statx file {};
  if (::statx(AT_FDCWD, descriptor.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE, &file) !=
      0) {
    return errno == ENOMEM ? errno_failure("examine {}", descriptor.string()) : Result<bool>(false);
  }
  if (!S_ISREG(file.stx_mode) || file.stx_size == 0) {
    return false;
  }
  const std::string device = fmt::format(" {}:{} ", file.stx_dev_major, file.stx_dev_minor);
  const auto is_its_tmpfs = [&](std::string_view mount) {
    return mount.find(device) != mount.npos && mount.find(" - tmpfs ") != mount.npos;
  };
  std::error_code closed;
  if (std::ranges::any_of(split(mounts, '\n'), is_its_tmpfs) ||
      std::filesystem::read_symlink(descriptor, closed).native().starts_with("/memfd:")) {
    return file_has_pages_in_swap(descriptor, file.stx_size);
  }
  return false;
}

Result<bool> needs_swap(pid_t thread) {
  // This comes first, since the next file can wait for a process that is waiting for its pages.
  TRY_ASSIGN(const std::string status, read_file(proc_path(thread, "status")));
  if (const std::optional<uint64_t> own = number_after(status, "\nVmSwap:"); own != 0) {
    return own.has_value();  // The kernel's threads have no memory.
  }
  TRY_ASSIGN(const std::string mapped, read_file(proc_path(thread, "smaps_rollup")));
  if (number_after(mapped, "\nSwap:").value_or(0) != 0) {
    return true;
  }
  TRY_ASSIGN(const std::string mounts, read_file(proc_path(thread, "mountinfo")));
  TRY_ASSIGN(const std::vector<Path> descriptors, list_folder(proc_path(thread, "fd")));
  for (const Path& descriptor : descriptors) {
    if (Result<bool> needs = false_if_gone(is_file_in_swap(descriptor, mounts)); !needs || *needs) {
      return needs;
    }
  }
  return false;
}

bool is_in_any(pid_t thread, const std::vector<Path>& cgroups) {
  const Path own = Cgroup::path_of(thread).value_or(Path()) / "";
  return std::ranges::any_of(cgroups, [&](const Path& cgroup) {
    return own.native().starts_with((cgroup / "").native());
  });
}

}  // namespace

Status check_no_process_needs_swap(const std::vector<Path>& ignored) {
  const std::vector<pid_t> processes = all_processes();
  if (processes.empty()) {
    return failure("the processes cannot be listed");
  }
  for (const pid_t process : processes) {
    const pid_t thread = live_thread_of(process).value_or(process);
    if (is_pending_for(thread, SIGKILL) || is_in_any(thread, ignored)) {
      continue;
    }
    TRY_ASSIGN(const bool needs, false_if_gone(needs_swap(thread)));
    if (needs) {
      const std::string name = read_file(proc_path(process, "comm")).value_or("");
      return failure("process {} ({}) has pages in swap", process,
                     printable(name.substr(0, name.rfind('\n'))));
    }
  }
  return {};
}

}  // namespace spillway::swap
