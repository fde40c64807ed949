#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "base/bytes.h"
#include "volume/page_store.h"

struct gcry_cipher_handle;

namespace spillway {

using SealKey = std::array<std::byte, 16>;

// All that is needed to tell one write of a page from anything else. It stays with the volume, so
// a sealed page is no larger than a plain one.
struct [[gnu::packed]] Seal {
  uint64_t write_number : 48;  // Never zero, and never repeats within a volume.
  std::array<std::byte, 12> tag;
};

// Encrypts and authenticates pages with AES-128-OCB, whose nonce is the page number and the write
// number. A page that is stale, another's or damaged fails the one check. Not thread-safe.
class Sealer {
 public:
  Sealer(const SealKey& key, size_t page_size) : key_(key), page_size_(page_size) {}

  // Another sealer, for another thread, that never uses the same write number. Thread-safe.
  Sealer sibling() const;

  // Of the sealers with one key, only one and its siblings may seal.
  Seal seal(PageNumber page, const std::byte* plain, std::byte* sealed);
  // The two may be the same. On failure `plain` holds garbage.
  [[nodiscard]] bool unseal(PageNumber page, Seal seal, const std::byte* sealed, std::byte* plain);

 private:
  struct Close {
    void operator()(gcry_cipher_handle* cipher) const;
  };

  void begin(PageNumber page, uint64_t write_number);

  SealKey key_;
  size_t page_size_;
  // Siblings take write numbers in blocks, so that they seldom touch the same cache line.
  std::shared_ptr<std::atomic<uint64_t>> blocks_taken_ = std::make_shared<std::atomic<uint64_t>>();
  uint64_t last_write_number_ = 0;
  // Made on first use, since most volumes never store a page.
  std::unique_ptr<gcry_cipher_handle, Close> cipher_;
};

}  // namespace spillway
