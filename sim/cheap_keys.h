#pragma once

// Stand-ins for the key exchange and the signatures, where a simulation would spend most of its
// time.

#include <algorithm>
#include <functional>

#include "protocol/signing.h"

namespace spillway::sim {

// Gives both sides the same secret, as X25519 does, but hides nothing.
inline Digest cheap_multiply(const Digest& scalar, const Digest& point) {
  Digest product{};
  std::ranges::transform(scalar, point, product.begin(), std::bit_xor());
  return product;
}

// Tells keys and messages apart, as Ed25519 does, but anybody can sign.
inline Signature cheap_signature(const PublicKey& key, Bytes message) {
  Signature signature{};
  std::ranges::copy(derive(key, "signature", {message}), signature.begin());
  return signature;
}

// For the rest of the process's life.
inline void use_cheap_keys() {
  KeyPair::multiply = cheap_multiply;
  SigningKey::scheme = {
      .public_key_of = [](const auto& secret) { return derive(secret, "public", {}); },
      .sign = [](const auto& /*secret*/, const auto& key,
                 Bytes message) { return cheap_signature(key, message); },
      .verify = [](const auto& key, Bytes message,
                   const auto& signature) { return signature == cheap_signature(key, message); }};
}

}  // namespace spillway::sim
