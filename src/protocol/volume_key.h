#pragma once

// A volume's signing key. Unlike a token it is the same at every donor, and what it signs can be
// passed on by a host that has no right to the slabs.

#include "protocol/signing.h"

namespace spillway {

// It follows from the credential, so it lasts as that does, and volumes of any age have one.
inline SigningKey volume_key_for(Bytes credential) {
  return SigningKey(derive(credential, "signing key", {}));
}

// The volume's word that all its slabs may go. It cannot be taken back.
struct SignedRelease {
  PublicKey volume;
  Signature signature;

  static SignedRelease by(const SigningKey& key) {
    return {key.public_key(), key.sign(kLabel, {})};
  }
  bool is_genuine() const { return is_signed_by(volume, kLabel, {}, signature); }

  static constexpr std::string_view kLabel = "release volume";
};

}  // namespace spillway
