#include "os/process_identity.h"

#include <linux/magic.h>
#include <poll.h>
#include <sys/vfs.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "base/text.h"
#include "os/file.h"
#include "os/pidfd.h"

namespace spillway {
namespace {

constexpr const char* kBootIdFile = "/proc/sys/kernel/random/boot_id";
constexpr int kFieldsBeforeStartTime = 19;  // In /proc/PID/stat, after the command's name.

std::string link_target(const Path& link) {
  std::error_code absent;
  return std::filesystem::read_symlink(link, absent);
}

// A container may be shown an ordinary file in its place, or another of procfs's, such as `uuid`.
bool boot_id_is_the_kernels() {
  struct statfs found {};
  return ::statfs(kBootIdFile, &found) == 0 && found.f_type == PROC_SUPER_MAGIC &&
         read_file(kBootIdFile).value_or("") == read_file(kBootIdFile).value_or("");
}

const ProcessIdentity& own_point_of_view() {
  static const ProcessIdentity view{
      .boot = read_file(kBootIdFile).value_or(""),
      .boot_is_the_kernels = boot_id_is_the_kernels(),
      // A namespace's number is reused, and start times are shown with the reader's offset.
      .namespaces = link_target("/proc/self/ns/pid") + link_target("/proc/self/ns/time") +
                    read_file("/proc/self/timens_offsets").value_or("")};
  return view;
}

bool proc_is_another_namespaces() {
  return link_target("/proc/self") != std::to_string(::getpid());
}

uint64_t start_time_of(pid_t pid) {
  if (proc_is_another_namespaces()) {
    return 0;
  }
  const std::string stat = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int i = 0; i < kFieldsBeforeStartTime; ++i) {
    fields >> skipped;
  }
  uint64_t started = 0;
  fields >> started;
  return started;
}

}  // namespace

ProcessIdentity ProcessIdentity::of(pid_t pid) {
  const ProcessIdentity& view = own_point_of_view();
  return {view.boot, view.boot_is_the_kernels, view.namespaces, pid, start_time_of(pid)};
}

bool ProcessIdentity::is_from_this_boot() const {
  return !boot.empty() && boot == own_point_of_view().boot;
}

bool ProcessIdentity::is_from_earlier_boot() const {
  const std::string& this_boot = own_point_of_view().boot;
  return !boot.empty() && !this_boot.empty() && boot != this_boot;
}

bool ProcessIdentity::is_from_this_kernel() const {
  return is_from_this_boot() && boot_is_the_kernels && own_point_of_view().boot_is_the_kernels;
}

bool ProcessIdentity::is_from_another_kernel() const {
  return is_from_earlier_boot() && boot_is_the_kernels && own_point_of_view().boot_is_the_kernels;
}

bool ProcessIdentity::is_in_sight() const {
  return is_from_this_boot() && namespaces == own_point_of_view().namespaces && pid > 0;
}

pid_t ProcessIdentity::own_pid() const {
  const std::string status = read_file(fmt::format("/proc/{}/status", pid)).value_or("");
  const size_t line = status.find("\nNSpid:");
  if (line == std::string::npos || proc_is_another_namespaces()) {
    return pid;
  }
  const size_t last = status.rfind('\t', status.find('\n', line + 1));
  return static_cast<pid_t>(std::strtol(&status[last], nullptr, 10));
}

std::string ProcessIdentity::pid_namespace() const {
  if (pid == ::getpid()) {
    return link_target("/proc/self/ns/pid");
  }
  return proc_is_another_namespaces() ? "" : link_target(fmt::format("/proc/{}/ns/pid", pid));
}

bool ProcessIdentity::has_exited() const {
  if (!is_in_sight()) {
    return false;
  }
  const Result<Fd> process = open_pidfd(pid);
  if (!process && process.error().code == ESRCH) {
    return true;
  }
  if (pollfd exit{process ? process->get() : -1, POLLIN, 0}; ::poll(&exit, 1, 0) == 1) {
    return true;
  }
  const uint64_t start_now = start_time_of(pid);
  return started != 0 && start_now != 0 && start_now != started;
}

bool is_kept_only_by_disk(pid_t pid) {
  const auto runs_no_more = [](const Path& thread) {
    constexpr std::string_view kPending = "\nSigPnd:\t";
    const std::string status = read_file(thread / "status").value_or("");
    const auto has = [&](std::string_view text) { return status.find(text) != std::string::npos; };
    if (!status.starts_with("Name:\tdisk\n") || !has("\nState:\tD") || !has(kPending)) {
      return has("\nState:\tZ");
    }
    const uint64_t pending = to_number(status.substr(status.find(kPending) + kPending.size()), 16);
    return (pending & (uint64_t{1} << (SIGKILL - 1))) != 0;
  };
  const std::vector<Path> threads = list_folder(fmt::format("/proc/{}/task", pid)).value_or({});
  return threads.size() > 1 && std::ranges::all_of(threads, runs_no_more);
}

}  // namespace spillway
