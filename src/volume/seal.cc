#include "volume/seal.h"

#include <gcrypt.h>

#include "base/bits.h"
#include "protocol/crypto.h"

namespace spillway {
namespace {

constexpr uint64_t kMaxWriteNumber = low_bits(48);

struct [[gnu::packed]] SealNonce {
  PageNumber page;
  uint64_t write_number;
};

}  // namespace

void Sealer::Close::operator()(gcry_cipher_hd_t cipher) const {
  gcry_cipher_close(cipher);
}

Seal Sealer::seal(PageNumber page, const std::byte* plain, std::byte* sealed) {
  if (last_write_number_ % kWritesPerBlock == 0) {
    CHECK(blocks_taken_ != nullptr);
    const uint64_t block = blocks_taken_->increment();
    for (CheckedNumber* record : records_) {
      record->raise_to(block + 1);
    }
    last_write_number_ = block * kWritesPerBlock;
  }
  CHECK(last_write_number_ < kMaxWriteNumber);
  Seal seal{.write_number = ++last_write_number_};
  gcry_cipher_hd_t cipher = begin(page, seal.write_number);
  CHECK(gcry_cipher_encrypt(cipher, sealed, page_size_, plain, page_size_) == 0);
  CHECK(gcry_cipher_gettag(cipher, &seal.tag, sizeof seal.tag) == 0);
  return seal;
}

bool Sealer::unseal(PageNumber page, Seal seal, const std::byte* sealed, std::byte* plain) {
  gcry_cipher_hd_t cipher = begin(page, seal.write_number);
  CHECK(gcry_cipher_decrypt(cipher, plain, page_size_, sealed, page_size_) == 0);
  return gcry_cipher_checktag(cipher, &seal.tag, sizeof seal.tag) == 0;
}

Sealer::Cipher Sealer::new_cipher(uint64_t generation) const {
  const Digest key = derive(key_, "seal", {bytes_of(generation)});
  gcry_cipher_hd_t handle = nullptr;
  CHECK(gcry_cipher_open(&handle, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0) == 0);
  Cipher cipher{{handle, Close()}, generation};
  int tag_size = sizeof(Seal::tag);
  CHECK(gcry_cipher_ctl(handle, GCRYCTL_SET_TAGLEN, &tag_size, sizeof tag_size) == 0);
  CHECK(gcry_cipher_setkey(handle, key.data(), sizeof(SealKey)) == 0);
  return cipher;
}

gcry_cipher_hd_t Sealer::begin(PageNumber page, uint64_t write_number) {
  const uint64_t generation = write_number / kWritesPerGeneration;
  Cipher& cipher = ciphers_[generation % ciphers_.size()];
  if (!cipher.handle || cipher.generation != generation) {
    cipher = new_cipher(generation);
  }
  const SealNonce nonce{page, write_number};
  CHECK(gcry_cipher_setiv(cipher.handle.get(), &nonce, sizeof nonce) == 0);
  CHECK(gcry_cipher_final(cipher.handle.get()) == 0);
  return cipher.handle.get();
}

}  // namespace spillway
