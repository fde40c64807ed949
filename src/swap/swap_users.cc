#include "swap/swap_users.h"

#include <csignal>

#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "container/procfs.h"
#include "container/tmpfs_files.h"
#include "os/threads.h"

namespace spillway::swap {
namespace {

// A process that has ended needs nothing.
Result<bool> false_if_gone(const Result<bool>& needs) {
  return !needs && (needs.error().code == ENOENT || needs.error().code == ESRCH) ? false : needs;
}

Result<bool> needs_swap(pid_t thread) {
  // This comes first, since the next file can wait for a process that is waiting for its pages.
  TRY_ASSIGN(const std::string status, read_file(proc_path(thread, "status")));
  if (status.find("\nVmSwap:") == std::string::npos) {
    return false;  // It is the kernel's, or has no memory any more.
  }
  if (number_after(status, "\nVmSwap:\t") != 0) {
    return true;
  }
  TRY_ASSIGN(const std::string mapped, read_file(proc_path(thread, "smaps_rollup")));
  if (number_after(mapped, "\nSwap:") != 0) {
    return true;
  }
  TRY_ASSIGN(const std::vector<Path> paths, possible_open_tmpfs_files(thread));
  for (const Path& path : paths) {
    TRY_ASSIGN(const Fd file, open_tmpfs_file(path));
    TRY_ASSIGN(const uint64_t out, file ? bytes_in_swap(file) : 0);
    if (out != 0) {
      return true;
    }
  }
  return false;
}

// To look at a process's mappings waits for as long as that process waits for a page.
Result<bool> needs_swap_or_hangs(pid_t thread) {
  constexpr Duration kPatience = 10s;
  const auto answer = std::make_shared<std::promise<Result<bool>>>();
  std::future<Result<bool>> awaited = answer->get_future();
  start_thread("swap-users", [answer, thread] { answer->set_value(needs_swap(thread)); }).detach();
  if (awaited.wait_for(kPatience) != std::future_status::ready) {
    return failure("process {} cannot be examined, and may be waiting for a page", thread);
  }
  return false_if_gone(awaited.get());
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
    TRY_ASSIGN(const bool needs, needs_swap_or_hangs(thread));
    if (needs) {
      const std::string name = read_file(proc_path(process, "comm")).value_or("");
      return failure("process {} ({}) has pages in swap", process,
                     printable(name.substr(0, name.rfind('\n'))));
    }
  }
  return {};
}

}  // namespace spillway::swap
