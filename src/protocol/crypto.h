#pragma once

#include <array>
#include <initializer_list>
#include <memory>
#include <string_view>

#include "base/bytes.h"

struct evp_mac_ctx_st;

namespace spillway {

using Digest = std::array<std::byte, 32>;

// HMAC-SHA-256 of a label, which keeps the uses of one key apart, and then the parts.
Digest derive(Bytes key, std::string_view label, std::initializer_list<Bytes> parts);

// Takes the same time wherever the two differ.
bool same_secret(Bytes a, Bytes b);

// Signs the frames that go one way over one connection, with SipHash-2-4. Each signature covers
// the frame's position, so none can be replayed, dropped or reordered unnoticed.
class FrameSigner {
 public:
  using Signature = std::array<std::byte, 16>;

  explicit FrameSigner(const Digest& key);

  Signature sign_next(Bytes header, Bytes body);

 private:
  struct Free {
    void operator()(evp_mac_ctx_st* context) const;
  };

  Digest key_;
  std::unique_ptr<evp_mac_ctx_st, Free> context_;
  uint64_t position_ = 0;
};

}  // namespace spillway
