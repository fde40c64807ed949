#include <fmt/format.h>

#include <functional>
#include <thread>

#include "base/text.h"
#include "cli/commands.h"
#include "control/client.h"

namespace spillway {
namespace {

constexpr Duration kPatience = 5s;

// A borrower hears of the new terms before it is asked for its figures, so an answer confirms them.
Result<int> reload(const Path& agent) {
  const Instant deadline = monotonic_now() + kPatience;
  TRY_ASSIGN(HostStatus status, ask_agent<HostStatus>(agent, ReloadRequest{}));
  while (true) {
    // The process that revives one is given the terms when it enrols.
    std::erase_if(status.borrowers, std::mem_fn(&BorrowerStatus::awaits_revival));
    const auto silent = std::ranges::find(status.borrowers, false, &BorrowerStatus::responsive);
    if (silent == status.borrowers.end()) {
      break;
    }
    if (monotonic_now() >= deadline) {
      return failure(
          "the agent has reloaded, but {} (process {}) has not confirmed it; is it paused? It will "
          "take the new settings when it runs again",
          silent->name, silent->pid);
    }
    std::this_thread::sleep_for(kStatusPollInterval);
    TRY_ASSIGN(status, ask_agent<HostStatus>(agent, StatusRequest{}));
  }
  fmt::print("{} and its {} know {} peers and the secrets {}.\n", status.site.host,
             count_of(status.borrowers.size(), "borrower"), status.peers,
             fmt::join(status.secrets, ", "));
  if (!status.needs_restart.empty()) {
    fmt::print("These settings have changed, and need a restart of the agent: {}.\n",
               fmt::join(status.needs_restart, ", "));
  }
  if (!status.needs_swap_off.empty()) {
    fmt::print(
        "If the swap is in use when the agent starts, these also need `spillway swap off`: {}.\n",
        fmt::join(status.needs_swap_off, ", "));
  }
  return 0;
}

}  // namespace

void add_reload_command(Command program) {
  const auto agent = std::make_shared<Path>();
  Command command =
      program.subcommand("reload", "Have the agent and its borrowers take new secrets and peers");
  command.agent_socket(*agent);
  command.on_run([agent] { return reload(*agent); });
}

}  // namespace spillway
