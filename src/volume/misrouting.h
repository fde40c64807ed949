#pragma once

#include <span>

#include "protocol/call.h"
#include "volume/options.h"

namespace spillway {

// Fails if a call that has been welcomed was taken at another peer's address than the one that was
// dialled. An address that is no peer's is taken to be behind a NAT.
inline Status check_route(const Call& call, const Address& dialled,
                          std::span<const Candidate> peers) {
  if (!call.donor_named_its_address() || call.has_reached(dialled)) {
    return {};
  }
  for (const Candidate& other : peers) {
    if (call.has_reached(other.address)) {
      return failure("the call has reached {} instead; check the network",
                     other.address.to_string());
    }
  }
  return {};
}

}  // namespace spillway
