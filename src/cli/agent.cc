#include "agent/agent.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/commands.h"
#include "os/limits.h"
#include "os/service_manager.h"
#include "os/signal_watch.h"
#include "os/watcher.h"
#include "swap/folder.h"

namespace spillway {
namespace {

// Buffers for reading parked slabs go straight back to the system, which has just asked for memory.
constexpr int kLargeBuffer = 128 * kKiB;

struct AgentOptions {
  Path config_file;
  Path environment_file;
  Path watcher_folder;
  bool only_checks = false;
};

// Quoted so that systemd and a shell read the same. For both, the last line counts. The others name
// the sockets of earlier agents, one of which may still have the swap.
Status write_environment_file(const Path& file, const Path& socket) {
  std::string quoted;
  for (const char character : std::filesystem::absolute(socket).string()) {
    if (std::string_view("\\\"$`").find(character) != std::string_view::npos) {
      quoted += '\\';
    }
    quoted += character;
  }
  const std::string line = fmt::format("SPILLWAY_AGENT=\"{}\"\n", quoted);
  const std::string earlier = swap::folder::is_created() ? read_file(file).value_or("") : "";
  return replace_file(file, earlier.ends_with(line) ? earlier : earlier + line);
}

Result<int> run_agent(const AgentOptions& options) {
  if (options.only_checks) {
    TRY(load_config(options.config_file));
    return 0;
  }
  // Until it is watched for, it would end the agent in a way that systemd takes for a clean one.
  sigset_t reloads;
  sigemptyset(&reloads);
  sigaddset(&reloads, SIGHUP);
  ::pthread_sigmask(SIG_BLOCK, &reloads, nullptr);
  std::optional<Watcher> watcher;
  if (!options.watcher_folder.empty()) {
    TRY_ASSIGN(watcher, Watcher::start(options.watcher_folder));
  }
  raise_descriptor_limit();
  ::mallopt(M_MMAP_THRESHOLD, kLargeBuffer);
  std::signal(SIGPIPE, SIG_IGN);  // Losing the reader of the log must not lose the slabs.
  TRY_ASSIGN(AgentConfig config, load_config(options.config_file));
  if (!options.environment_file.empty()) {
    TRY(write_environment_file(options.environment_file, config.socket));
  }
  // Whatever the limit, strangers must leave descriptors for borrowers, the disk and the operator.
  config.donor.max_strangers =
      std::min<size_t>(config.donor.max_strangers, ::sysconf(_SC_OPEN_MAX) / 4);
  TRY_ASSIGN(const auto loop, EventLoop::create());
  bool must_reload = false;
  bool must_stop = false;
  Agent::Stop stop = Agent::Stop::kForGood;
  TRY_ASSIGN(const auto signals,
             SignalWatch::start(*loop, {SIGINT, SIGTERM, SIGHUP, SIGUSR2}, [&](int signal) {
               (signal == SIGHUP ? must_reload : must_stop) = true;
               stop = signal == SIGUSR2 ? Agent::Stop::kForRestart : stop;
             }));
  TRY_ASSIGN(const auto agent, Agent::start(*loop, std::move(config)));
  const auto serve_while = [&](const auto& condition) {
    while (!must_stop && condition()) {
      loop->turn(Duration::max());
      if (std::exchange(must_reload, false)) {
        (void)agent->reload();
      }
    }
  };
  serve_while([&] { return agent->is_starting(); });
  watcher ? watcher->notify_ready() : notify_ready();
  serve_while([] { return true; });
  agent->prepare_to_stop(stop);
  while (!agent->may_stop()) {
    loop->turn(Duration::max());
  }
  agent->finish_stopping();
  if (watcher) {
    watcher->notify_success();
  }
  return 0;
}

}  // namespace

void add_agent_command(Command program) {
  const auto options = std::make_shared<AgentOptions>();
  Command agent = program.subcommand("agent", "Run this host's agent, in the foreground");
  agent.path("--config", options->config_file, "Its settings, in TOML", Presence::kRequired);
  agent.path("--environment-file", options->environment_file,
             "Write SPILLWAY_AGENT here, for the commands that reload and stop its service");
  agent.path("--watcher", options->watcher_folder,
             "For its service: run as the child of a process that exits as soon as the agent is "
             "dead. Each waits for the last that was given this folder");
  agent.flag("--check", options->only_checks,
             "Start nothing, and only exit with 1 if the settings or the secrets would be refused");
  agent.on_run([options] { return run_agent(*options); });
}

}  // namespace spillway
