#include "cluster/lifecycle.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "os/limits.h"
#include "os/pid_file.h"
#include "os/pidfd.h"

namespace spillway {
namespace {

constexpr Duration kStartPatience = 60s;
constexpr Duration kStartPollInterval = 2ms;
constexpr Duration kStopPatience = 5s;

// Starts the agent in a session of its own and with none of our descriptors, so that it outlives
// our terminal and holds no caller's pipe open.
Result<pid_t> spawn_agent(const HostFiles& host) {
  std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::string command = "agent";
  std::string option = "--config";
  std::string config = host.config();
  const std::array<char*, 5> arguments = {program.data(), command.data(), option.data(),
                                          config.data(), nullptr};
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, host.log().c_str(),
                                   O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int problem =
      posix_spawn(&pid, program.c_str(), &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (problem != 0) {
    return error_from_errno(problem, fmt::format("start an agent for {}", config));
  }
  return pid;
}

// An agent opens its control socket last, once it serves its peers.
Status await_agent(const HostFiles& host, pid_t pid, Instant deadline) {
  while (::access(host.socket().c_str(), F_OK) != 0) {
    if (::waitpid(pid, nullptr, WNOHANG) == pid) {
      const std::string log = read_file(host.log()).value_or("");
      return failure("an agent failed to start; {} says:\n{}", host.log().string(),
                     log.substr(0, log.find_last_not_of('\n') + 1));
    }
    if (monotonic_now() > deadline) {
      return failure("an agent is slow to start; see {}", host.log().string());
    }
    std::this_thread::sleep_for(kStartPollInterval);
  }
  return {};
}

// A process that is gone already needs no stopping.
void add_process(std::vector<Fd>& processes, pid_t pid) {
  if (Result<Fd> process = open_pidfd(pid)) {
    processes.push_back(*std::move(process));
  }
}

void signal_all(const std::vector<Fd>& processes, int signal) {
  for (const Fd& process : processes) {
    std::ignore = send_signal(process, signal);
  }
}

bool await_exits(const std::vector<Fd>& processes) {
  const Instant deadline = monotonic_now() + kStopPatience;
  return std::ranges::all_of(processes, [deadline](const Fd& process) {
    const auto left = static_cast<int>((deadline - monotonic_now()) / 1ms);
    pollfd exited = {.fd = process.get(), .events = POLLIN};
    return ::poll(&exited, 1, std::max(left, 0)) == 1;
  });
}

bool stop_all(const std::vector<Fd>& processes) {
  signal_all(processes, SIGTERM);
  signal_all(processes, SIGCONT);
  if (await_exits(processes)) {
    return true;
  }
  signal_all(processes, SIGKILL);
  return await_exits(processes);
}

std::vector<Fd> running_agents(const std::vector<HostFiles>& hosts) {
  std::vector<Fd> agents;
  for (const HostFiles& host : hosts) {
    if (const std::optional<pid_t> pid = pid_file_owner(host.pid())) {
      add_process(agents, *pid);
    }
  }
  return agents;
}

Status start_agents(const std::vector<HostFiles>& hosts, std::vector<Fd>& started) {
  std::vector<pid_t> pids;
  for (const HostFiles& host : hosts) {
    ::unlink(host.socket().c_str());
    TRY_ASSIGN(const pid_t pid, spawn_agent(host));
    pids.push_back(pid);
    add_process(started, pid);
  }
  const Instant deadline = monotonic_now() + kStartPatience;
  for (size_t i = 0; i < hosts.size(); ++i) {
    TRY(await_agent(hosts[i], pids[i], deadline));
  }
  return {};
}

}  // namespace

Status start_cluster(const ClusterPlan& plan) {
  raise_descriptor_limit();
  if (!running_agents(find_hosts(plan.directory).value_or({})).empty()) {
    return failure(
        "a cluster is already running in {0}; stop it with `spillway cluster down --dir {0}`",
        plan.directory.string());
  }
  TRY_ASSIGN(const std::vector<HostFiles> hosts, write_cluster(plan));
  std::vector<Fd> started;
  Status status = start_agents(hosts, started);
  if (!status) {
    stop_all(started);
  }
  return status;
}

Status stop_cluster(const Path& directory) {
  raise_descriptor_limit();
  TRY_ASSIGN(const std::vector<HostFiles> hosts, find_hosts(directory));
  if (!stop_all(running_agents(hosts))) {
    return failure("some agents in {} would not stop; are they yours?", directory.string());
  }
  return {};
}

}  // namespace spillway
