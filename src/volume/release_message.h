#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "env/environment.h"
#include "volume/options.h"

namespace spillway {

// Tells donors that a volume is certainly dead, so that they delete its slabs at once instead of
// parking them. Send one only when the volume's process is known to have exited.
class ReleaseMessage {
 public:
  // Keeps trying each donor until it confirms. Calls `done`, later, when all
  // have or after `patience`; `done` may destroy the message. Destroying it gives up.
  static std::unique_ptr<ReleaseMessage> send(const Environment& env, const ClusterSecrets& secrets,
                                              const VolumeCredential& credential,
                                              const std::vector<Address>& donors, Duration patience,
                                              std::function<void()> done);
  virtual ~ReleaseMessage() = default;

  // Whether every donor has confirmed it.
  virtual bool is_confirmed() const = 0;
};

}  // namespace spillway
