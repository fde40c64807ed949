#pragma once

#include <vector>

#include "control/messages.h"
#include "protocol/messages.h"

namespace spillway {

// What came of calling one peer as a borrower would.
struct Probe {
  enum class Outcome : uint8_t { kAnswered, kRefused, kUnreachable, kTurnedAway, kGarbled };

  Address address;
  Outcome outcome = Outcome::kUnreachable;
  std::string violation;  // If garbled.
  Site site;              // The rest only if it answered.
  Load load{};
  Duration round_trip{};
};

// Calls every candidate, many at a time, and leases nothing. Blocks.
Result<std::vector<Probe>> probe_peers(const Terms& terms);

}  // namespace spillway
