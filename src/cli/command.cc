#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>

#include "base/size.h"
#include "base/text.h"
#include "control/messages.h"
#include "os/log.h"

namespace spillway {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;
constexpr std::string_view kRestHelp = "After the options: --";

// CLI11 checks for what is missing before what is unknown, but a misspelling is the better clue.
std::string best_clue(const CLI::App& app, const CLI::Error& error) {
  const std::vector<std::string> unknown = app.remaining(/*recurse=*/true);
  if (unknown.empty()) {
    return error.what();
  }
  for (const CLI::App* command : app.get_subcommands()) {
    if (command->get_footer().starts_with(kRestHelp) && !unknown.front().starts_with('-')) {
      return fmt::format("put -- before the command, as in: spillway {} [OPTIONS] -- {} ...",
                         command->get_name(), unknown.front());
    }
  }
  return fmt::format("'{}' was not expected", unknown.front());
}

std::string describe_misuse(const CLI::App* app, const CLI::Error& error) {
  return fmt::format("spillway: {}\nRun with --help for the usage.\n", best_clue(*app, error));
}

}  // namespace

int Command::main(int argc, char** argv, const std::string& summary,
                  const std::function<void(Command)>& define) {
  start_logging();
  CLI::App app(summary, program_invocation_short_name);
  app.set_version_flag("--version", "spillway " SPILLWAY_VERSION);
  app.failure_message(describe_misuse);
  // CLI11 never sees the words after "--": it would split one such as "[a,b]".
  char** const end = argv + argc;
  char** const dashes = std::find(argv, end, std::string_view("--"));
  Line line{.rest = {dashes == end ? end : dashes + 1, end}};
  define(Command(app, line));
  try {
    app.parse(static_cast<int>(dashes - argv), argv);
    if (!line.rest.empty()) {
      throw CLI::ExtrasError(line.rest);
    }
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageStatus;
  }
  const Result<int> status = line.chosen();
  finish_logging();
  if (!status) {
    fmt::print(stderr, "spillway: {}\n", status.error().message);
    return kFailureStatus;
  }
  return *status;
}

Command Command::subcommand(const std::string& name, const std::string& summary) {
  app_->require_subcommand(1);
  return {*app_->add_subcommand(name, summary), *line_};
}

void Command::on_run(Action action) {
  app_->callback([line = line_, action = std::move(action)] { line->chosen = action; });
}

void Command::flag(const std::string& name, bool& target, const std::string& help) {
  app_->add_flag(name, target, help);
}

void Command::path(const std::string& name, Path& target, const std::string& help,
                   Presence presence) {
  const auto parse = [&target](std::string_view text) -> Status {
    if (text.empty()) {
      return failure("the path is empty");
    }
    target = text;
    return {};
  };
  option(name, "PATH", parse, help, presence);
}

void Command::size(const std::string& name, uint64_t& target, const std::string& help,
                   Presence presence) {
  const auto parse = [&target](std::string_view text) -> Status {
    TRY_ASSIGN(target, parse_size(text));
    return {};
  };
  option(name, "SIZE", parse, help, presence);
}

void Command::number(const std::string& name, uint32_t& target, const std::string& help,
                     Presence presence) {
  const auto parse = [&target](std::string_view text) -> Status {
    const auto number = parse_number<uint32_t>(text);
    if (!number) {
      return failure("'{}' is not a whole number from 0 to {}", text, UINT32_MAX);
    }
    target = *number;
    return {};
  };
  option(name, "N", parse, help, presence);
}

void Command::option(const std::string& name, const std::string& kind, Parser parser,
                     const std::string& help, Presence presence) {
  const auto parse = [name, parser = std::move(parser)](const std::string& text) {
    if (const Status parsed = parser(text); !parsed) {
      throw CLI::ValidationError(name, parsed.error().message);
    }
  };
  app_->add_option_function<std::string>(name, parse, help)
      ->type_name(kind)
      ->required(presence == Presence::kRequired);
}

void Command::lines(const std::string& name, const std::string& kind, std::string& target,
                    const std::string& help) {
  app_->add_option(name, target, help)->type_name(kind)->join();
}

void Command::rest(const std::string& name, std::vector<std::string>& target,
                   const std::string& help) {
  app_->footer(fmt::format("{} {}...\n  {}", kRestHelp, name, help));
  app_->parse_complete_callback([name, &target, rest = &line_->rest] {
    if (rest->empty()) {
      throw CLI::RequiredError(fmt::format("-- {}", name));
    }
    target = std::exchange(*rest, {});
  });
}

void Command::refuse(std::initializer_list<const char*> names, std::string_view reason) {
  for (const char* name : names) {
    const auto object = [name, reason = std::string(reason)](const CLI::results_t&) -> bool {
      throw CLI::ValidationError(name, reason);
    };
    app_->add_option(name, object)->expected(0, 1)->take_last()->group("");
  }
}

void Command::agent_socket(Path& target) {
  const char* from_environment = std::getenv("SPILLWAY_AGENT");
  const bool is_set = from_environment != nullptr && *from_environment != '\0';
  target = is_set ? from_environment : kDefaultAgentSocket;
  path("--agent", target,
       fmt::format("The agent's socket (default: $SPILLWAY_AGENT, else {})", kDefaultAgentSocket));
}

void Command::protection(std::optional<Protection>& target) {
  const auto parse = [&target](std::string_view text) -> Status {
    TRY_ASSIGN(target, Protection::parse(text));
    return {};
  };
  option("--protection", "P", parse, "2 or 3 copies, or k+m such as 4+2 (default: the agent's)");
}

}  // namespace spillway
