#include <csignal>

#include "cli/commands.h"
#include "monitor/margin_dropper.h"
#include "os/spawn.h"
#include "swap/folder.h"
#include "swap/renewal.h"
#include "swap/server.h"
#include "swap/switch.h"

namespace spillway {
namespace {

Result<int> exit_status_of(const Status& status) {
  TRY(status);
  return 0;
}

void add_swap_off(Command swap) {
  const auto force = std::make_shared<bool>();
  const auto force_if_unused = std::make_shared<bool>();
  const auto only_of = std::make_shared<Path>();
  Command off =
      swap.subcommand("off", "Bring every page home, if all fit their limits, and stop the server");
  off.flag("--force", *force, "Give up the pages that are out of reach; their programs get SIGBUS");
  off.flag("--force-if-unused", *force_if_unused,
           "The same, but only if no process has a page in swap. The end of a shutdown runs this");
  off.path("--only-of", *only_of,
           "Do nothing unless the swap is that of the agent with this socket");
  off.on_run([force, force_if_unused, only_of]() -> Result<int> {
    using enum swap::Stranded;
    const swap::Stranded unforced = *force_if_unused ? kLoseIfUnused : kKeep;
    const Status status = swap::turn_off(*force ? kLose : unforced, *only_of);
    if (!status) {
      return status.error().within("the swap stays on");
    }
    return 0;
  });
}

void add_swap_on(Command swap) {
  const auto settings = std::make_shared<swap::Settings>();
  Command on = swap.subcommand("on", "Turn it on, or print why not. The agent runs this");
  const auto parse = [settings](std::string_view text) -> Status {
    TRY_ASSIGN(*settings, swap::Settings::parse(text));
    return {};
  };
  on.option("--settings", "JSON", parse, "The host's settings", Presence::kRequired);
  on.on_run([settings] {
    std::signal(SIGPIPE, SIG_IGN);  // The agent may stop meanwhile.
    const Status status = swap::turn_on(*settings);
    if (!status) {
      fmt::print("{}", status.error().message);
    }
    return exit_status_of(status);
  });
}

void add_swap_serve(Command swap) {
  struct Options {
    uint32_t descriptors = 0;
    uint32_t predecessor = 0;
  };
  const auto options = std::make_shared<Options>();
  Command serve = swap.subcommand("serve", "Be its server, or the standby. `swap on` runs this");
  serve.number("--descriptors", options->descriptors, "How many it has inherited",
               Presence::kRequired);
  serve.number("--after", options->predecessor, "The server to stand by for, or 0",
               Presence::kRequired);
  serve.on_run([options]() -> Result<int> {
    swap::run_server(swap::Inheritance::receive(options->descriptors),
                     static_cast<pid_t>(options->predecessor));
  });
}

}  // namespace

void add_swap_command(Command program) {
  Command swap = program.subcommand("swap", "Manage this machine's swap on Spillway's devices");
  add_swap_off(swap);
  swap.subcommand("recover", "If its server has died for good, start another or turn it off")
      .on_run([] { return exit_status_of(swap::recover()); });
  swap.subcommand("renew",
                  "Free all dead pages, by turning each area off and on. The agent runs this")
      .on_run([] { return exit_status_of(swap::renew_areas()); });
  swap.subcommand("drop-margins", "Unset our memory.high once the agent ends. The agent runs this")
      .on_run([] {
        monitor::drop_margins_after(Fd(kFirstPassedDescriptor));
        return Result<int>(0);
      });
  add_swap_on(swap);
  add_swap_serve(swap);
}

}  // namespace spillway
