#include "cluster/lifecycle.h"

#include <sys/wait.h>

#include <thread>

#include "cluster/daemon.h"
#include "cluster/memory_keeper.h"
#include "cluster/orphans.h"
#include "control/client.h"
#include "control/lasting_volumes.h"
#include "membership/serf_client.h"
#include "os/limits.h"
#include "os/pid_file.h"
#include "os/pidfd.h"
#include "swap/folder.h"
#include "swap/switch.h"

namespace spillway {
namespace {

constexpr Duration kStartPatience = 60s;
constexpr Duration kStartPollInterval = 5ms;
constexpr Duration kSerfPatience = 1s;

struct Started {
  pid_t pid;
  Path log;
};

// Leaves the process to be reaped, so that its id is not reused before it is told to stop.
bool has_exited(pid_t pid) {
  siginfo_t info{};
  return ::waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid == pid;
}

// Starts a cluster's processes, and remembers them in case they have to be stopped again.
class Launch {
 public:
  explicit Launch(const std::vector<HostFiles>& hosts) : hosts_(hosts) {}

  Status start_serf_agents() {
    for (const HostFiles& host : hosts_) {
      TRY(start({"serf", "agent", "-config-file", host.serf_config()}, host.serf_log(),
                host.serf_pid()));
    }
    for (const HostFiles& host : hosts_) {
      TRY(await(host.serf_log(), [&] { return serf_knows_all(host); }));
    }
    return {};
  }

  Status start_agents(bool await_peers) {
    const std::string program = std::filesystem::read_symlink("/proc/self/exe");
    for (const HostFiles& host : hosts_) {
      ::unlink(host.socket().c_str());
      TRY(start({program, "agent", "--config", host.config()}, host.log()));
    }
    for (const HostFiles& host : hosts_) {
      TRY(await(host.log(), [&] { return has_started(host, await_peers); }));
    }
    return {};
  }

  void abandon() const {
    std::vector<pid_t> pids(started_.size());
    std::ranges::transform(started_, pids.begin(), &Started::pid);
    stop_daemons(pids);
  }

 private:
  Status start(const std::vector<std::string>& command, const Path& log,
               const Path& pid_file = {}) {
    TRY_ASSIGN(const pid_t pid, start_daemon(command, log, pid_file));
    started_.push_back({pid, log});
    return {};
  }

  Status await(const Path& log, const std::function<bool()>& is_ready) const {
    while (!is_ready()) {
      const auto dead = std::ranges::find_if(started_, has_exited, &Started::pid);
      if (dead != started_.end()) {
        const std::string text = read_file(dead->log).value_or("");
        return failure("an agent failed to start; {} says:\n{}", dead->log.string(),
                       text.substr(0, text.find_last_not_of('\n') + 1));
      }
      if (monotonic_now() > deadline_) {
        return failure("an agent is slow to start; see {}", log.string());
      }
      std::this_thread::sleep_for(kStartPollInterval);
    }
    return {};
  }

  bool serf_knows_all(const HostFiles& host) const {
    Result<SerfClient> serf = SerfClient::connect({host.serf_rpc}, kSerfPatience);
    return serf && serf->members().value_or({}).size() == hosts_.size();
  }

  bool has_started(const HostFiles& host, bool await_peers) const {
    const auto status = ask_agent<HostStatus>(host.socket(), StatusRequest{});
    return status && !status->starting && (!await_peers || status->peers == hosts_.size());
  }

  const std::vector<HostFiles>& hosts_;
  const Instant deadline_ = monotonic_now() + kStartPatience;
  std::vector<Started> started_;
};

std::vector<pid_t> running_daemons(const std::vector<HostFiles>& hosts) {
  std::vector<pid_t> pids;
  for (const HostFiles& host : hosts) {
    for (const Path& file : {host.pid(), host.serf_pid()}) {
      if (const std::optional<pid_t> pid = pid_file_owner(file)) {
        pids.push_back(*pid);
      }
    }
  }
  return pids;
}

Status turn_off_swap_of(const Path& directory, const std::vector<pid_t>& daemons) {
  const Result<swap::Settings> present = swap::folder::read_settings();
  if (!present || !belongs_to_cluster(present->agent_socket, directory)) {
    return {};
  }
  for (const pid_t daemon : daemons) {
    if (const Result<Fd> process = open_pidfd(daemon)) {
      (void)send_signal(*process, SIGCONT);  // A paused one may hold pages.
    }
  }
  return swap::turn_off(swap::Stranded::kLoseOfContainers);
}

}  // namespace

Status start_cluster(const ClusterPlan& plan) {
  raise_descriptor_limit();
  if (!running_daemons(find_hosts(plan.directory).value_or({})).empty()) {
    return failure(
        "a cluster is already running in {0}; stop it with `spillway cluster down --dir {0}`",
        plan.directory.string());
  }
  // Then the agents have died, and the cluster was never taken down. Borrowers may be waiting for
  // it.
  const bool resumes = has_memory_keeper(plan.directory);
  TRY_ASSIGN(const std::vector<HostFiles> hosts,
             write_cluster(plan, resumes ? Identity::kKept : Identity::kNew));
  if (!resumes) {
    // Without the privilege for this, an agent's slabs end with it.
    std::ignore = start_memory_keeper(plan.directory, hosts);
  }
  Launch launch(hosts);
  Status status = plan.serf ? launch.start_serf_agents() : Status();
  if (status) {
    status = launch.start_agents(/*await_peers=*/plan.serf);
  }
  if (!status) {
    launch.abandon();
  }
  if (!status && !resumes) {
    stop_memory_keeper(plan.directory);
    remove_shared_tables(plan.directory);
  }
  return status;
}

Status stop_cluster(const Path& directory) {
  raise_descriptor_limit();
  const Result<std::vector<HostFiles>> hosts = find_hosts(directory);
  const auto daemons = [&] {
    // A host's folder may have been deleted, and its pid file with it.
    std::vector<pid_t> pids = find_orphaned_daemons(directory);
    for (const pid_t pid : running_daemons(hosts.value_or({}))) {
      if (std::ranges::count(pids, pid) == 0) {
        pids.push_back(pid);
      }
    }
    return pids;
  };
  if (!hosts && (hosts.error().code != ENOENT || daemons().empty())) {
    return hosts.error();
  }
  TRY(turn_off_swap_of(directory, daemons()));
  if (!stop_daemons(daemons())) {
    return failure("some agents in {} would not stop; are they yours?", directory.string());
  }
  stop_memory_keeper(directory);
  remove_shared_tables(directory);
  TRY(turn_off_swap_of(directory, {}));  // A container may have started meanwhile.
  for (const HostFiles& host : hosts.value_or({})) {
    unpin_idle_volume_folders(host.directory / "disk");
  }
  return {};
}

}  // namespace spillway
