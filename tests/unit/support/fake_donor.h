#pragma once

#include <functional>
#include <list>
#include <optional>

#include "protocol/channel.h"
#include "sim/world/machine.h"

namespace spillway {

// Stands at a donor's address, admits anybody who knows the secret, and answers as a test says.
class FakeDonor {
 public:
  struct Reply {
    Outcome outcome = Outcome::kOk;
    std::vector<std::byte> body;
    std::vector<std::byte> payload;
  };
  // It is not asked about pings. A write's payload is not kept. None means no reply.
  using Script = std::function<std::optional<Reply>(const Header& request, Bytes body)>;

  FakeDonor(sim::Machine& machine, Script script);
  ~FakeDonor();

  // With this it passes for the donor at its address when it calls another.
  Claim claim() const { return {.token = key_.private_key, .role = Role::kPeer}; }

 private:
  class Line;

  Random& random_;
  Script script_;
  KeyPair key_;
  std::list<Line> lines_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace spillway
