#include "volume/seal.h"

#include <openssl/evp.h>

#include "base/bits.h"

namespace spillway {
namespace {

constexpr uint64_t kMaxWriteNumber = low_bits(48);

struct [[gnu::packed]] GcmNonce {
  PageNumber page;
  uint64_t write_number;
};

}  // namespace

void Sealer::Free::operator()(EVP_CIPHER_CTX* cipher) const {
  EVP_CIPHER_CTX_free(cipher);
}

Seal Sealer::seal(PageNumber page, const std::byte* plain, std::byte* sealed) {
  CHECK(last_write_number_ < kMaxWriteNumber);
  Seal seal{.write_number = ++last_write_number_};
  transform(true, page, seal.write_number, plain, sealed);
  int size = 0;
  CHECK(EVP_CipherFinal_ex(cipher_.get(), nullptr, &size) == 1);
  CHECK(EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof seal.tag, &seal.tag) == 1);
  return seal;
}

bool Sealer::unseal(PageNumber page, Seal seal, const std::byte* sealed, std::byte* plain) {
  transform(false, page, seal.write_number, sealed, plain);
  CHECK(EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof seal.tag, &seal.tag) == 1);
  int size = 0;
  return EVP_CipherFinal_ex(cipher_.get(), nullptr, &size) == 1;
}

void Sealer::transform(bool encrypt, PageNumber page, uint64_t write_number, const std::byte* from,
                       std::byte* to) {
  if (!cipher_) {
    cipher_.reset(EVP_CIPHER_CTX_new());
    CHECK(EVP_CipherInit_ex(cipher_.get(), EVP_aes_128_gcm(), nullptr,
                            reinterpret_cast<const unsigned char*>(key_.data()), nullptr, 1) == 1);
  }
  const GcmNonce nonce{page, write_number};
  CHECK(EVP_CipherInit_ex(cipher_.get(), nullptr, nullptr, nullptr,
                          reinterpret_cast<const unsigned char*>(&nonce), encrypt ? 1 : 0) == 1);
  int size = 0;
  CHECK(EVP_CipherUpdate(cipher_.get(), reinterpret_cast<unsigned char*>(to), &size,
                         reinterpret_cast<const unsigned char*>(from),
                         static_cast<int>(page_size_)) == 1);
}

}  // namespace spillway
