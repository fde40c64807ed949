#include "volume/seal.h"

#include <gcrypt.h>

#include "base/bits.h"
#include "protocol/crypto.h"

namespace spillway {
namespace {

constexpr uint64_t kMaxWriteNumber = low_bits(48);
constexpr uint64_t kWriteNumberBlock = 1024;

struct [[gnu::packed]] SealNonce {
  PageNumber page;
  uint64_t write_number;
};

}  // namespace

void Sealer::Close::operator()(gcry_cipher_hd_t cipher) const {
  gcry_cipher_close(cipher);
}

Sealer Sealer::sibling() const {
  Sealer other(key_, page_size_);
  other.blocks_taken_ = blocks_taken_;
  return other;
}

Seal Sealer::seal(PageNumber page, const std::byte* plain, std::byte* sealed) {
  if (last_write_number_ % kWriteNumberBlock == 0) {
    last_write_number_ = blocks_taken_->fetch_add(1) * kWriteNumberBlock;
  }
  CHECK(last_write_number_ < kMaxWriteNumber);
  Seal seal{.write_number = ++last_write_number_};
  begin(page, seal.write_number);
  CHECK(gcry_cipher_encrypt(cipher_.get(), sealed, page_size_, plain, page_size_) == 0);
  CHECK(gcry_cipher_gettag(cipher_.get(), &seal.tag, sizeof seal.tag) == 0);
  return seal;
}

bool Sealer::unseal(PageNumber page, Seal seal, const std::byte* sealed, std::byte* plain) {
  begin(page, seal.write_number);
  CHECK(gcry_cipher_decrypt(cipher_.get(), plain, page_size_, sealed, page_size_) == 0);
  return gcry_cipher_checktag(cipher_.get(), &seal.tag, sizeof seal.tag) == 0;
}

void Sealer::begin(PageNumber page, uint64_t write_number) {
  if (!cipher_) {
    start_crypto();
    gcry_cipher_hd_t cipher = nullptr;
    CHECK(gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0) == 0);
    cipher_.reset(cipher);
    int tag_size = sizeof(Seal::tag);
    CHECK(gcry_cipher_ctl(cipher, GCRYCTL_SET_TAGLEN, &tag_size, sizeof tag_size) == 0);
    CHECK(gcry_cipher_setkey(cipher, key_.data(), key_.size()) == 0);
  }
  const SealNonce nonce{page, write_number};
  CHECK(gcry_cipher_setiv(cipher_.get(), &nonce, sizeof nonce) == 0);
  CHECK(gcry_cipher_final(cipher_.get()) == 0);
}

}  // namespace spillway
