#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "env/environment.h"
#include "protocol/signing.h"
#include "volume/options.h"

namespace spillway {

enum class Death : uint8_t {
  kKnown,  // The volume has closed, or its process was seen to exit. Donors delete its slabs.
  // Its host has come back without it. As below, but donors that are told so from the address that
  // it called from also cease to list it as a borrower.
  kAttested,
  kPresumed,  // Donors only park them early and leave them out of drains, so an error does no harm.
};

struct DeathReport {
  Death death = Death::kKnown;
  // The same each time that it is repeated. A volume that refutes one report refutes no other.
  uint32_t id = 0;
  // If one of these answers in another's place, it is wanted again. It must outlast the message.
  const std::vector<Candidate>* peers = nullptr;
  // For donors that keep the slabs, and have yet to learn whose signature may release them.
  PublicKey key{};
};

// Tells donors that a volume is dead.
class ReleaseMessage {
 public:
  // Keeps trying each donor until it confirms. Calls `done`, later, when all
  // have or after `patience`; `done` may destroy the message. Destroying it gives up.
  static std::unique_ptr<ReleaseMessage> send(const Environment& env, const ClusterSecrets& secrets,
                                              const VolumeCredential& credential,
                                              const std::vector<Address>& donors, Duration patience,
                                              std::function<void()> done,
                                              const DeathReport& report = {});
  virtual ~ReleaseMessage() = default;

  // Whether every donor has confirmed it.
  virtual bool is_confirmed() const = 0;
  // Whether any of them would forget it in a restart, and so should be told again later.
  virtual bool is_wanted_again() const = 0;
};

}  // namespace spillway
