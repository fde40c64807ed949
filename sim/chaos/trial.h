#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace spillway::sim {

// From this seed on, volumes are also killed and revived, in the midst of the other faults.
constexpr uint64_t kFirstSeedWithRevivals = 1'000'000'000;
// From this one on, slabs also outlast their agents, which restart on the same disk or another.
constexpr uint64_t kFirstSeedWithRestarts = 2'000'000'000;

struct Verdict {
  std::optional<std::string> violation;
  uint64_t fingerprint;  // Of every byte that was sent, and when.
  // How often the rare paths were taken: a pass means little if these are zero.
  std::map<std::string, uint64_t> counts;
};

// Builds a small cluster from the seed and keeps it under load through several bouts of mixed
// faults. After each bout it demands recovery, and at the end, that nothing is left anywhere.
// The log's clock is the simulated one while it runs.
Verdict run_trial(uint64_t seed);

}  // namespace spillway::sim
