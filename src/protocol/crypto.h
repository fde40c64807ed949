#pragma once

#include <array>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string_view>

#include "base/bytes.h"

struct gcry_mac_handle;

namespace spillway {

// Must come before any other use of libgcrypt. Any thread may call it, any number of times.
void start_crypto();
// Then X25519 and Poly1305 are not allowed.
bool is_in_fips_mode();

// The key exchange and the payloads' tags of one connection.
enum class Suite : uint8_t {
  kStandard,  // X25519 and Poly1305-AES.
  kApproved,  // P-256 and HMAC-SHA-256: slower, but allowed in FIPS mode.
};

using Digest = std::array<std::byte, 32>;

// HMAC-SHA-256 of a label, which keeps the uses of one key apart, and then the parts.
Digest derive(Bytes key, std::string_view label, std::initializer_list<Bytes> parts);

// Takes the same time wherever the two differ.
bool same_secret(Bytes a, Bytes b);

// A point of Curve25519 times a scalar, or zero if it is no point.
Digest x25519(const Digest& scalar, const Digest& point);

// A private key, and its public half, which is zero if this host may not use the suite.
struct KeyPair {
  explicit KeyPair(const Digest& secret, Suite key_suite = Suite::kStandard);

  // The secret that only this key and the owner of `other` can work out. None if `other` is no key.
  std::optional<Digest> agree(const Digest& other) const;

  // Only the simulator changes this: it would spend most of its time there.
  static inline Digest (*multiply)(const Digest& scalar, const Digest& point) = x25519;

  Suite suite;
  Digest private_key;
  Digest public_key;
};

// One libgcrypt MAC, with its key.
class Mac {
 public:
  Mac(int algorithm, Bytes key);

  void add(Bytes bytes);
  // Also readies it for the next message.
  void finish(MutableBytes result);

 private:
  struct Close {
    void operator()(gcry_mac_handle* handle) const;
  };

  std::unique_ptr<gcry_mac_handle, Close> handle_;
};

// Signs the frames that go one way over one connection, with AES-CMAC. Each signature covers the
// frame's position, so none can be replayed, dropped or reordered unnoticed.
class FrameSigner {
 public:
  using Signature = std::array<std::byte, 16>;

  explicit FrameSigner(const Digest& key);

  Signature sign_next(Bytes header, Bytes body);

 private:
  Mac mac_;
  uint64_t position_ = 0;
};

}  // namespace spillway
