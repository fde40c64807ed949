#pragma once

// Ed25519 signatures, for statements that a third host must be able to check or pass on. Making a
// key or a signature takes about half a millisecond, and checking one a whole.

#include "protocol/crypto.h"

namespace spillway {

// Zero stands for none. That is what a host in FIPS mode has, since libgcrypt forbids it Ed25519.
using PublicKey = std::array<std::byte, 32>;
using Signature = std::array<std::byte, 64>;

class SigningKey {
 public:
  struct Scheme {
    PublicKey (*public_key_of)(const Digest& secret);
    Signature (*sign)(const Digest& secret, const PublicKey& key, Bytes message);
    bool (*verify)(const PublicKey& key, Bytes message, const Signature& signature);
  };
  // Only the simulator changes this: it would spend most of its time there.
  static Scheme scheme;

  explicit SigningKey(const Digest& secret);

  const PublicKey& public_key() const { return public_key_; }
  // Signs the label, which keeps the uses of one key apart, a zero byte and the statement. Zeros if
  // there is no public key.
  Signature sign(std::string_view label, Bytes statement) const;

 private:
  Digest secret_;
  PublicKey public_key_;
};

// Never true without a key, nor in FIPS mode.
bool is_signed_by(const PublicKey& key, std::string_view label, Bytes statement,
                  const Signature& signature);

}  // namespace spillway
