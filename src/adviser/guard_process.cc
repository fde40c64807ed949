#include "adviser/guard_process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "adviser/fence.h"
#include "adviser/record.h"
#include "os/spawn.h"

namespace spillway::adviser {
namespace {

constexpr Duration kRetryGuardAfter = 60s;  // Unless it was killed.

}  // namespace

GuardProcess::GuardProcess(const Path& agent_socket, bool lends_locally)
    : is_of_use_(lends_locally || host_has_cgroup_v2()),
      program_(std::filesystem::read_symlink("/proc/self/exe")),
      pid_file_(agent_name(agent_socket) + ".guard") {}

void GuardProcess::keep(const std::vector<Path>& containers) {
  const Instant now = monotonic_now();
  if (int status = 0; pid_ != 0 && ::waitpid(pid_, &status, WNOHANG) != 0) {
    pid_ = 0;
    socket_.reset();
    next_start_ = WIFSIGNALED(status) ? now : next_start_;
  }
  if (!is_of_use_ || pid_ != 0 || containers.empty() || now < next_start_) {
    return;
  }
  next_start_ = now + kRetryGuardAfter;
  if (const Status started = start(); !started) {
    spdlog::warn("{}, so a change of its limits may kill a container", started.error().message);
  }
  std::ranges::for_each(containers, std::bind_front(&GuardProcess::add, this));
}

void GuardProcess::add(const Path& container) const {
  if (socket_) {
    ::send(socket_.get(), container.c_str(), container.native().size(), MSG_NOSIGNAL);
  }
}

Status GuardProcess::start() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) < 0) {
    return errno_failure("make a socket for the guard");
  }
  Fd ours(ends[0]);
  const Fd theirs(ends[1]);
  TRY_ASSIGN(const Fd nowhere, open_file("/dev/null", O_WRONLY));
  TRY_ASSIGN(pid_, spawn_independent({program_, "swap", "guard", "--pid-file", pid_file_}, nowhere,
                                     std::span(&theirs, 1)));
  socket_ = std::move(ours);
  return {};
}

}  // namespace spillway::adviser
