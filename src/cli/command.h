#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "os/file.h"
#include "volume/protection.h"

namespace CLI {
class App;
}

namespace spillway {

enum class Presence : uint8_t { kOptional, kRequired };

// One word of the command line, with its options. A thin face on CLI11, whose header is too slow
// to compile once for each command. A name with dashes is an option, one without is positional.
// Targets must outlive the parse: keep them in a shared_ptr that the action captures.
class Command {
 public:
  // Gives the exit status. An error is printed to stderr, and the status is then 1.
  using Action = std::function<Result<int>()>;
  using Parser = std::function<Status(std::string_view)>;

  // Starts the log, lets `define` add the commands, and runs the one chosen. Bad usage gives 2.
  static int main(int argc, char** argv, const std::string& summary,
                  const std::function<void(Command)>& define);

  Command subcommand(const std::string& name, const std::string& summary);
  void on_run(Action action);

  void flag(const std::string& name, bool& target, const std::string& help);
  void path(const std::string& name, Path& target, const std::string& help,
            Presence presence = Presence::kOptional);
  void size(const std::string& name, uint64_t& target, const std::string& help,
            Presence presence = Presence::kOptional);
  void number(const std::string& name, uint32_t& target, const std::string& help,
              Presence presence = Presence::kOptional);
  // Any other kind of value; `kind` names it in the help.
  void option(const std::string& name, const std::string& kind, Parser parser,
              const std::string& help, Presence presence = Presence::kOptional);
  // May be given many times. Each adds a line to the target.
  void lines(const std::string& name, const std::string& kind, std::string& target,
             const std::string& help);
  // The words after "--", as they are. There must be at least one.
  void rest(const std::string& name, std::vector<std::string>& target, const std::string& help);
  // Options that the help does not show, and that are bad usage for this reason.
  void refuse(std::initializer_list<const char*> names, std::string_view reason);

  // --agent SOCKET, else $SPILLWAY_AGENT, else the default.
  void agent_socket(Path& target);
  // --protection P.
  void protection(std::optional<Protection>& target);

 private:
  struct Line {
    std::vector<std::string> rest;
    Action chosen;
  };

  Command(CLI::App& app, Line& line) : app_(&app), line_(&line) {}

  CLI::App* app_;
  Line* line_;
};

}  // namespace spillway
