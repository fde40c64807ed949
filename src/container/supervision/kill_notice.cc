#include "container/supervision/kill_notice.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/clock.h"
#include "container/procfs.h"
#include "os/pidfd.h"

namespace spillway {
namespace {

constexpr Duration kNoticePatience = 250ms;

bool is_of_type(const Fd& file, mode_t type) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 && (status.st_mode & S_IFMT) == type;
}

// The result is an O_PATH descriptor, which does not keep the pipe's reader from seeing its end.
// Only a pipe that the container itself may write to will do.
Fd find_standard_error(const Cgroup& container) {
  const std::vector<pid_t> processes = container.processes();
  for (const pid_t process : processes) {
    const std::optional<TaskStat> stat = thread_stat(process);
    if (!stat || std::ranges::count(processes, stat->parent) != 0) {
      continue;  // A child's may lead into a pipeline.
    }
    // A socket would take our network class.
    if (std::error_code error; std::filesystem::is_socket(proc_path(process, "fd/2"), error)) {
      return {};
    }
    if (const Result<Fd> file = copy_descriptor_of(process, STDERR_FILENO)) {
      const bool fit =
          is_of_type(*file, S_IFIFO) && (::fcntl(file->get(), F_GETFL) & O_ACCMODE) != O_RDONLY;
      return Fd(fit ? ::open(path_to(*file).c_str(), O_PATH | O_CLOEXEC) : -1);
    }
  }
  return {};
}

// Only a file that anyone may write will do, as the kubelet's is. Then the container may too,
// whoever its user is.
Fd find_public_file(const Path& path) {
  Fd file(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  constexpr mode_t kWritable = S_IWUSR | S_IWGRP | S_IWOTH;
  struct stat status {};
  const bool fit = ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                   (status.st_mode & kWritable) == kWritable;
  return fit ? std::move(file) : Fd();
}

using NoticeTargets = std::shared_ptr<const std::array<Fd, 2>>;

NoticeTargets find_targets(const Cgroup& container, const Path& termination_log) {
  return std::make_shared<std::array<Fd, 2>>(
      std::array{find_public_file(termination_log), find_standard_error(container)});
}

// A thread of the container that faults inside write() holds the lock of its pipe or file, and may
// be waiting for the very thread that has the news. So another writes, and is left behind if need
// be.
std::future<void> start_writing(const NoticeTargets& targets, std::string_view reason) {
  std::packaged_task<void()> task([targets, line = fmt::format("spillway: {}\n", reason)] {
    for (const Fd& target : *targets) {
      if (const auto file = open_file(path_to(target), O_WRONLY | O_APPEND | O_NONBLOCK)) {
        (void)!::write(file->get(), line.data(), line.size());
      }
    }
  });
  std::future<void> written = task.get_future();
  std::thread(std::move(task)).detach();
  return written;
}

}  // namespace

void send_kill_notice(const Cgroup& container, const Path& termination_log,
                      std::string_view reason) {
  try {
    start_writing(find_targets(container, termination_log), reason).wait_for(kNoticePatience);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot tell {} why it is killed: {}", container.path().string(), error.what());
  }
}

}  // namespace spillway
