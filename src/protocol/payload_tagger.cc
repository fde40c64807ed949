#include "protocol/payload_tagger.h"

#include <gcrypt.h>

#include <algorithm>

// OpenSSL's Poly1305 uses vector instructions, and is three times as fast as libgcrypt 1.10's. It
// is linked alone, from the static library, which has no header for it. Its public interface would
// add 3 MiB to every process, and lock 5 in the swap server. See journal/sealing.md.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
size_t Poly1305_ctx_size();
void Poly1305_Init(void* state, const void* key);
void Poly1305_Update(void* state, const void* bytes, size_t size);
void Poly1305_Final(void* state, void* tag);
}
// NOLINTEND(readability-identifier-naming)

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

// Poly1305-AES. The first half of the key encrypts the nonce. The second half, followed by that
// result, is Poly1305's key for one payload.
class Poly1305Tagger final : public PayloadTagger {
 public:
  explicit Poly1305Tagger(const Digest& key) {
    gcry_cipher_hd_t aes = nullptr;
    CHECK(gcry_cipher_open(&aes, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_ECB, 0) == 0);
    aes_.reset(aes);
    CHECK(gcry_cipher_setkey(aes, key.data(), kHalf) == 0);
    std::memcpy(payload_key_.data(), &key[kHalf], kHalf);
  }

  Tag tag(uint64_t number, std::span<const iovec> payload) override {
    const TagNonce nonce = nonce_of_payload(number);
    CHECK(gcry_cipher_encrypt(aes_.get(), &payload_key_[kHalf], kHalf, nonce.data(), kHalf) == 0);
    Poly1305_Init(state_.data(), payload_key_.data());
    for (const iovec& part : payload) {
      Poly1305_Update(state_.data(), part.iov_base, part.iov_len);
    }
    Tag tag;
    Poly1305_Final(state_.data(), tag.data());
    return tag;
  }

 private:
  static constexpr size_t kHalf = sizeof(Digest) / 2;

  std::unique_ptr<gcry_cipher_handle, decltype(&gcry_cipher_close)> aes_{nullptr,
                                                                         gcry_cipher_close};
  Buffer state_{Poly1305_ctx_size()};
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
