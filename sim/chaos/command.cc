#include "sim/chaos/command.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "sim/chaos/trial.h"

namespace spillway::sim {
namespace {

struct Options {
  uint32_t first = 0;
  uint32_t seeds = 1;
  bool log = false;
};

int run(const Options& options) {
  spdlog::set_level(options.log ? spdlog::level::info : spdlog::level::off);
  for (uint64_t seed = options.first; seed < uint64_t{options.first} + options.seeds; ++seed) {
    const Verdict verdict = run_trial(seed);
    const nlohmann::ordered_json line = {{"seed", seed},
                                         {"violation", verdict.violation.value_or("")},
                                         {"fingerprint", verdict.fingerprint},
                                         {"counts", verdict.counts}};
    fmt::print("{}\n", line.dump());
    std::fflush(stdout);  // A broken invariant aborts, and the next seed is then to blame.
    if (verdict.violation) {
      return 1;
    }
  }
  return 0;
}

}  // namespace

void add_chaos_command(Command program) {
  const auto options = std::make_shared<Options>();
  Command command = program.subcommand(
      "chaos", "Mixed faults on small clusters: a line of JSON for each seed, until one fails.");
  command.number("--seed", options->first, "The first seed.");
  command.number("--seeds", options->seeds, "How many.");
  command.flag("--log", options->log, "Show the faults, and what donors and volumes say.");
  command.on_run([options]() -> Result<int> { return run(*options); });
}

}  // namespace spillway::sim
