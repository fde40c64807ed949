#pragma once

// A host's lasting key, by which volumes know its donor. It signs the key that the donor draws for
// its exchanges at each start. So a handshake costs the donor nothing more, and whoever has a copy
// of its disk still cannot pass for a volume there, as the holder of that other key could.

#include "protocol/signing.h"

namespace spillway {

// Hosts that were made from one image have the same secret, and their names set them apart.
inline SigningKey host_key_for(const Digest& secret, std::string_view host) {
  return SigningKey(derive(secret, "host key", {std::as_bytes(std::span(host))}));
}

// From version 6 on it follows the Welcome, whose frame only the holder of the signed key can sign.
// Zeros from a host that has no key.
struct HostProof {
  PublicKey host;
  Signature signature;

  static HostProof by(const SigningKey& key, const Digest& donor_key) {
    return {key.public_key(), key.sign(kLabel, donor_key)};
  }
  bool vouches_for(const Digest& donor_key) const {
    return is_signed_by(host, kLabel, donor_key, signature);
  }

  static constexpr std::string_view kLabel = "donor key";
};

}  // namespace spillway
