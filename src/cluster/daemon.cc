#include "cluster/daemon.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>

#include "base/clock.h"
#include "os/pid_file.h"
#include "os/pidfd.h"
#include "os/spawn.h"

namespace spillway {
namespace {

constexpr Duration kStopPatience = 5s;

// In the child. Returns only on failure.
Status become(const std::vector<std::string>& command, const Path& pid_file) {
  Fd claim;
  if (!pid_file.empty()) {
    TRY_ASSIGN(claim, claim_pid_file(pid_file));
    ::fcntl(claim.get(), F_SETFD, 0);  // The lock survives exec if the descriptor does.
  }
  ::execvp(command.front().c_str(), to_argv(command).data());
  return errno_failure("run {0} (is it installed?)", command.front());
}

void signal_all(const std::vector<Fd>& processes, int signal) {
  for (const Fd& process : processes) {
    (void)send_signal(process, signal);
  }
}

bool await_exits(const std::vector<Fd>& processes) {
  const Instant deadline = monotonic_now() + kStopPatience;
  return std::ranges::all_of(processes, [deadline](const Fd& process) {
    return await_exit(process, deadline - monotonic_now());
  });
}

}  // namespace

Result<pid_t> start_daemon(const std::vector<std::string>& command, const Path& log,
                           const Path& pid_file) {
  TRY_ASSIGN(const Fd input, open_file("/dev/null", O_RDONLY));
  TRY_ASSIGN(const Fd output, open_file(log, O_WRONLY | O_CREAT | O_TRUNC | O_APPEND));
  const pid_t pid = ::fork();
  if (pid < 0) {
    return errno_failure("start {}", command.front());
  }
  if (pid == 0) {
    ::setsid();
    ::dup2(input.get(), STDIN_FILENO);
    ::dup2(output.get(), STDOUT_FILENO);
    ::dup2(output.get(), STDERR_FILENO);
    ::closefrom(STDERR_FILENO + 1);
    fmt::print(stderr, "{}\n", become(command, pid_file).error().message);
    ::_exit(EXIT_FAILURE);
  }
  return pid;
}

bool stop_daemons(const std::vector<pid_t>& pids) {
  std::vector<Fd> processes;
  for (const pid_t pid : pids) {
    if (Result<Fd> process = open_pidfd(pid)) {  // One that is gone needs no stopping.
      processes.push_back(*std::move(process));
    }
  }
  signal_all(processes, SIGTERM);
  signal_all(processes, SIGCONT);
  if (await_exits(processes)) {
    return true;
  }
  signal_all(processes, SIGKILL);
  return await_exits(processes);
}

}  // namespace spillway
