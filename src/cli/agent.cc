#include "agent/agent.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/engines.h"
#include "os/limits.h"
#include "os/service_manager.h"
#include "os/signal_watch.h"

namespace spillway {
namespace {

// Buffers for reading parked slabs go straight back to the system, which has just asked for memory.
constexpr int kLargeBuffer = 128 * kKiB;

Result<int> run_agent(const Path& config_file) {
  raise_descriptor_limit();
  ::mallopt(M_MMAP_THRESHOLD, kLargeBuffer);
  std::signal(SIGPIPE, SIG_IGN);  // Losing the reader of the log must not lose the slabs.
  TRY_ASSIGN(AgentConfig config, load_config(config_file));
  // Whatever the limit, strangers must leave descriptors for borrowers, the disk and the operator.
  config.donor.max_strangers =
      std::min<size_t>(config.donor.max_strangers, ::sysconf(_SC_OPEN_MAX) / 4);
  TRY_ASSIGN(const auto loop, EventLoop::create());
  int received = 0;
  TRY_ASSIGN(const auto signals, SignalWatch::start(*loop, {SIGINT, SIGTERM, SIGHUP},
                                                    [&](int signal) { received = signal; }));
  const Path socket = config.socket;
  TRY_ASSIGN(const auto agent, Agent::start(*loop, std::move(config)));
  const auto cleanup = start_engine_cleanup(*loop, socket);
  notify_ready();
  while (received == 0) {
    loop->turn(Duration::max());
    if (received == SIGHUP) {
      (void)agent->reload();
      received = 0;
    }
  }
  agent->prepare_to_stop();
  while (agent->unsaved_bytes() != 0) {
    loop->turn(Duration::max());
  }
  agent->announce_stop();
  return 0;
}

}  // namespace

void add_agent_command(Command program) {
  const auto config_file = std::make_shared<Path>();
  Command agent = program.subcommand("agent", "Run this host's agent, in the foreground");
  agent.path("--config", *config_file, "Its settings, in TOML", Presence::kRequired);
  agent.on_run([config_file] { return run_agent(*config_file); });
}

}  // namespace spillway
