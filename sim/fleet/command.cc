#include "sim/fleet/command.h"

#include "sim/cluster/log_clock.h"
#include "sim/fleet/disks.h"
#include "sim/fleet/exposure.h"
#include "sim/fleet/paging.h"
#include "sim/fleet/storms.h"

namespace spillway::sim {
namespace {

using Event = Figures (*)(Fleet&);

const std::map<std::string, Event> kEvents = {{"herd", herd},
                                              {"herd-and-rack", herd_with_rack_loss},
                                              {"calm", calm},
                                              {"paging", measure_paging},
                                              {"disks", measure_disks},
                                              {"exposure", measure_exposure},
                                              {"reclaim", reclaim_fullest},
                                              {"reclaim-tenth", reclaim_tenth},
                                              {"reclaim-500", reclaim_from_500},
                                              {"rack", rack_loss},
                                              {"zone", zone_loss},
                                              {"cut-rack", cut_off_rack},
                                              {"stalls", stall_donors},
                                              {"audit", audit}};

struct Options {
  FleetOptions fleet;
  std::optional<Protection> protection;
  bool log = false;
  std::vector<std::string> events;
};

Result<int> run(Options options) {
  for (const std::string& name : options.events) {
    if (!kEvents.contains(name)) {
      return failure("there is no event called {}", name);
    }
  }
  if (options.fleet.racks == 0 || options.fleet.hosts < options.fleet.racks) {
    return failure("a fleet needs racks, and a host in each");
  }
  if (options.fleet.borrower_disk_rate < kMiB) {
    return failure("a borrower's disk must take at least 1M a second");
  }
  if (options.fleet.volumes_a_host != 0 && std::ranges::count(options.events, "reclaim-500") > 0) {
    return failure("reclaim-500 opens volumes of its own, so leave out --volumes-a-host");
  }
  options.fleet.protection = options.protection.value_or(Protection());
  spdlog::set_level(options.log ? spdlog::level::info : spdlog::level::off);
  Fleet fleet(options.fleet);
  const LogClock log_clock(fleet.world());
  for (const std::string& name : options.events) {
    fmt::print("{}\n", Figures{{name, kEvents.at(name)(fleet)}}.dump());
    std::fflush(stdout);
  }
  std::_Exit(0);  // Taking a whole fleet apart would take a minute.
}

}  // namespace

void add_fleet_command(Command program) {
  const auto options = std::make_shared<Options>();
  Command command =
      program.subcommand("fleet", "Storms on a whole fleet: a line of JSON for each event.");
  command.number("--seed", options->fleet.seed, "It replays the run.");
  command.number("--hosts", options->fleet.hosts, "2400 by default.");
  command.number("--racks", options->fleet.racks, "60 by default.");
  command.number("--zones", options->fleet.zones, "None by default.");
  command.number("--containers", options->fleet.containers, "Spilling at once; 3000 by default.");
  command.size("--spill", options->fleet.spill, "The mean for a container; 6.7 GB by default.");
  command.number("--copyset", options->fleet.copyset, "Keep each volume within so many hosts.");
  command.number("--volumes-a-host", options->fleet.volumes_a_host,
                 "A host's containers share so many volumes. By default each has its own.");
  command.size("--page-out-rate", options->fleet.page_out_rate,
               "What each container rewrites in a second, once it has spilled.");
  command.size("--page-in-rate", options->fleet.page_in_rate, "And what it reads meanwhile.");
  command.size("--donor-disk-rate", options->fleet.donor_disk_rate,
               "1G by default; 0 for no disks.");
  command.size("--borrower-disk-rate", options->fleet.borrower_disk_rate, "1G by default.");
  command.size("--unsaved-limit", options->fleet.unsaved_limit, "As the agent's setting.");
  command.flag("--release-spares", options->fleet.releases_spares,
               "Give a recalled slab up at once, if its stripe still has a member to spare.");
  command.protection(options->protection);
  command.flag("--log", options->log, "Show what donors and volumes say.");
  command.rest("EVENT", options->events,
               "herd or herd-and-rack; then any of calm, paging, disks, stalls, exposure, reclaim, "
               "reclaim-500, reclaim-tenth, rack, zone and cut-rack; then audit.");
  command.on_run([options] { return run(*options); });
}

}  // namespace spillway::sim
