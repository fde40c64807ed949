#include <thread>

#include "cli/commands.h"
#include "control/client.h"

namespace spillway {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kProgressInterval = 5s;

Result<int> drain(const Path& agent) {
  TRY_ASSIGN(HostStatus status, ask_agent<HostStatus>(agent, DrainRequest{}));
  for (Duration waited{}; status.donor.lent_bytes + status.donor.parked_bytes != 0;
       waited += kPollInterval) {
    if (waited % kProgressInterval == 0s) {
      fmt::print(stderr, "{} volumes still hold {} here.\n", status.donor.volumes,
                 format_size(status.donor.lent_bytes + status.donor.parked_bytes));
    }
    std::this_thread::sleep_for(kPollInterval);
    TRY_ASSIGN(status, ask_agent<HostStatus>(agent, StatusRequest{}));
  }
  fmt::print("{} holds nothing, and offers nothing until `spillway lend`.\n", status.site.host);
  return 0;
}

}  // namespace

void add_drain_command(Command program) {
  const auto agent = std::make_shared<Path>();
  Command command = program.subcommand("drain", "Have all pages moved off this host, and wait");
  command.agent_socket(*agent);
  command.on_run([agent] { return drain(*agent); });
}

}  // namespace spillway
