#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "volume/page_store.h"
#include "volume/state_file.h"

struct gcry_cipher_handle;

namespace spillway {

using SealKey = std::array<std::byte, 16>;

// All that is needed to tell one write of a page from anything else. It stays with the volume, so
// a sealed page is no larger than a plain one.
struct [[gnu::packed]] Seal {
  uint64_t write_number : 48;  // Never zero, and never repeats: it lasts 12 years at 3 GB/s.
  std::array<std::byte, 12> tag;
};

// Encrypts and authenticates pages with AES-128-OCB, whose nonce is the page number and the write
// number. A page that is stale, another's or damaged fails the one check. Not thread-safe.
//
// The cipher's key is derived from the volume's and from the write number's generation, so it
// changes long before it has sealed the 2^48 blocks that RFC 7253 allows.
class Sealer {
 public:
  // Write numbers are taken in blocks, so that the volume's state seldom has to record them.
  static constexpr uint64_t kWritesPerBlock = 1024;
  // 2^44 blocks of AES, or a day at 3 GB/s.
  static constexpr uint64_t kWritesPerGeneration = bit(36);

  // All the sealers with one key must count in the same `blocks_taken`. Without it, it only
  // unseals. Before they use a block they raise each of `records` to that count, in turn.
  Sealer(const SealKey& key, size_t page_size, CheckedNumber* blocks_taken = nullptr,
         std::vector<CheckedNumber*> records = {})
      : key_(key),
        page_size_(page_size),
        blocks_taken_(blocks_taken),
        records_(std::move(records)) {}

  Seal seal(PageNumber page, const std::byte* plain, std::byte* sealed);
  // The two may be the same. On failure `plain` holds garbage.
  [[nodiscard]] bool unseal(PageNumber page, Seal seal, const std::byte* sealed, std::byte* plain);

 private:
  struct Close {
    void operator()(gcry_cipher_handle* cipher) const;
  };

  struct Cipher {
    std::unique_ptr<gcry_cipher_handle, Close> handle;
    uint64_t generation = 0;
  };

  Cipher new_cipher(uint64_t generation) const;
  gcry_cipher_handle* begin(PageNumber page, uint64_t write_number);

  SealKey key_;
  size_t page_size_;
  CheckedNumber* blocks_taken_;
  std::vector<CheckedNumber*> records_;
  uint64_t last_write_number_ = 0;
  // By the generation's low bits. Made on first use, since most volumes never store a page.
  std::array<Cipher, 16> ciphers_;
};

}  // namespace spillway
