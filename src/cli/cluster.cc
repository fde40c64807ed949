#include <memory>

#include "cli/commands.h"
#include "cluster/lifecycle.h"

namespace spillway {
namespace {

void add_up(Command cluster) {
  const auto plan = std::make_shared<ClusterPlan>();
  Command up = cluster.subcommand("up", "Start the agents, and return when all serve");
  up.path("--dir", plan->directory, "Where the hosts keep their files", Presence::kRequired);
  up.number("--hosts", plan->hosts, "How many hosts", Presence::kRequired);
  up.number("--racks", plan->racks, "Host i is in rack i mod this", Presence::kRequired);
  up.size("--lend", plan->lend_bytes, "What each host offers", Presence::kRequired);
  up.size("--slab", plan->slab_bytes, "The unit of lending");
  up.number("--delay-us", plan->delay_us, "Microseconds added to each round trip (default: 10)");
  up.flag("--serf", plan->serf, "Give each host a Serf agent, in place of a list of peers");
  up.lines("--set", "TOML", plan->settings, "More lines for every agent.toml; may be repeated");
  up.on_run([plan]() -> Result<int> {
    TRY(start_cluster(*plan));
    fmt::print("{} hosts are up. To act as the first:\n  export SPILLWAY_AGENT={}\n", plan->hosts,
               std::filesystem::absolute(plan->directory / "host0/agent.sock").string());
    return 0;
  });
}

void add_down(Command cluster) {
  const auto directory = std::make_shared<Path>();
  Command down = cluster.subcommand("down", "Stop the agents");
  down.path("--dir", *directory, "As given to `cluster up`", Presence::kRequired);
  down.on_run([directory]() -> Result<int> {
    TRY(stop_cluster(*directory));
    return 0;
  });
}

}  // namespace

void add_cluster_command(Command program) {
  const Command cluster = program.subcommand("cluster", "Model a cluster on this machine");
  add_up(cluster);
  add_down(cluster);
}

}  // namespace spillway
