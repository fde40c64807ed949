#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "cli/commands.h"

namespace {

// Standard output belongs to the user's program, so the log goes to stderr.
void start_logging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("spillway"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e spillway %l: %v", spdlog::pattern_time_type::utc);
  if (const char* level = std::getenv("SPILLWAY_LOG")) {
    spdlog::set_level(spdlog::level::from_str(level));
  }
}

}  // namespace

int main(int argc, char** argv) {
  using namespace spillway;
  start_logging();
  return Command::main(argc, argv, [](Command program) {
    add_agent_command(program);
    add_cluster_command(program);
    add_device_command(program);
    add_status_command(program);
    add_lend_command(program);
    add_reclaim_command(program);
    add_drain_command(program);
  });
}
