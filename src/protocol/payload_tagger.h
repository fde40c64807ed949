#pragma once

#include <sys/uio.h>

#include "protocol/crypto.h"

namespace spillway {

// Tags the payloads that go one way over one connection, faster than they could be signed. No two
// payloads may be given one number.
class PayloadTagger {
 public:
  using Tag = std::array<std::byte, 16>;

  static std::unique_ptr<PayloadTagger> create(const Digest& key, Suite suite);
  virtual ~PayloadTagger() = default;

  virtual Tag tag(uint64_t number, std::span<const iovec> payload) = 0;
};

}  // namespace spillway
