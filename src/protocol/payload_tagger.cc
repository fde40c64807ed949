#include "protocol/payload_tagger.h"

#include <gcrypt.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>

namespace spillway {
namespace {

using TagNonce = std::array<std::byte, 16>;

TagNonce nonce_of_payload(uint64_t number) {
  TagNonce nonce{};
  std::ranges::copy(bytes_of(number), nonce.begin());
  return nonce;
}

class HmacTagger final : public PayloadTagger {
 public:
  explicit HmacTagger(const Digest& key) : mac_(GCRY_MAC_HMAC_SHA256, key) {}

  Tag tag(uint64_t number, std::span<const iovec> payload) override {
    mac_.add(nonce_of_payload(number));
    for (const iovec& part : payload) {
      mac_.add({static_cast<const std::byte*>(part.iov_base), part.iov_len});
    }
    Tag tag;
    mac_.finish(tag);
    return tag;
  }

 private:
  Mac mac_;
};

// OpenSSL's Poly1305 uses vector instructions, and is three times as fast as libgcrypt 1.10's. A
// context of our own keeps the host's openssl.cnf out of it. Threads may still tag during exit().
EVP_MAC* poly1305() {
  static OSSL_LIB_CTX* const library = [] {
    CHECK(OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
    return OSSL_LIB_CTX_new();
  }();
  static EVP_MAC* const algorithm = EVP_MAC_fetch(library, "POLY1305", nullptr);
  CHECK(algorithm != nullptr);
  return algorithm;
}

// Poly1305-AES. The first half of the key encrypts the nonce. The second half, followed by that
// result, is Poly1305's key for one payload.
class Poly1305Tagger final : public PayloadTagger {
 public:
  explicit Poly1305Tagger(const Digest& key) {
    gcry_cipher_hd_t aes = nullptr;
    CHECK(mac_ && gcry_cipher_open(&aes, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_ECB, 0) == 0);
    aes_.reset(aes);
    CHECK(gcry_cipher_setkey(aes, key.data(), kHalf) == 0);
    std::memcpy(payload_key_.data(), &key[kHalf], kHalf);
  }

  Tag tag(uint64_t number, std::span<const iovec> payload) override {
    const TagNonce nonce = nonce_of_payload(number);
    CHECK(gcry_cipher_encrypt(aes_.get(), &payload_key_[kHalf], kHalf, nonce.data(), kHalf) == 0);
    CHECK(EVP_MAC_init(mac_.get(), payload_key_.data(), payload_key_.size(), nullptr) == 1);
    for (const iovec& part : payload) {
      CHECK(EVP_MAC_update(mac_.get(), static_cast<uint8_t*>(part.iov_base), part.iov_len) == 1);
    }
    Tag tag;
    size_t size = 0;
    CHECK(EVP_MAC_final(mac_.get(), reinterpret_cast<uint8_t*>(&tag), &size, sizeof tag) == 1);
    return tag;
  }

 private:
  static constexpr size_t kHalf = sizeof(Digest) / 2;

  std::unique_ptr<gcry_cipher_handle, decltype(&gcry_cipher_close)> aes_{nullptr,
                                                                         gcry_cipher_close};
  std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> mac_{EVP_MAC_CTX_new(poly1305()),
                                                                 EVP_MAC_CTX_free};
  std::array<uint8_t, 2 * kHalf> payload_key_{};
};

}  // namespace

std::unique_ptr<PayloadTagger> PayloadTagger::create(const Digest& key, Suite suite) {
  const Digest own_key = derive(key, "payload", {});
  if (suite == Suite::kApproved) {
    return std::make_unique<HmacTagger>(own_key);
  }
  return std::make_unique<Poly1305Tagger>(own_key);
}

}  // namespace spillway
