#include "cli/commands.h"
#include "control/client.h"

namespace spillway {
namespace {

struct LendOptions {
  Path agent;
  uint64_t bytes = 0;
};

Result<int> lend(const LendOptions& options) {
  TRY_ASSIGN(const auto status, ask_agent<HostStatus>(options.agent, LendRequest{options.bytes}));
  const DonorStats& donor = status.donor;
  fmt::print("{} offers {}{}, and has lent {}.\n", status.site.host, format_size(donor.offer_bytes),
             donor.offer_bytes < options.bytes ? " (all that it can afford now)" : "",
             format_size(donor.lent_bytes));
  if (donor.lent_bytes > donor.offer_bytes) {
    fmt::print("A lower offer takes nothing back; `spillway reclaim` does.\n");
  }
  return 0;
}

}  // namespace

void add_lend_command(Command program) {
  const auto options = std::make_shared<LendOptions>();
  Command command = program.subcommand("lend", "Set how much memory this host offers");
  command.size("SIZE", options->bytes, "The most to lend", Presence::kRequired);
  command.agent_socket(options->agent);
  command.on_run([options] { return lend(*options); });
}

}  // namespace spillway
