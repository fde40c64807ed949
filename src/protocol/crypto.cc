#include "protocol/crypto.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <vector>

namespace spillway {
namespace {

constexpr size_t kSipHashKeySize = 16;

const unsigned char* unsigned_chars(Bytes bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

EVP_MAC* siphash() {
  static EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, "SIPHASH", nullptr);
  CHECK(algorithm != nullptr);
  return algorithm;
}

}  // namespace

Digest derive(Bytes key, std::string_view label, std::initializer_list<Bytes> parts) {
  std::vector<unsigned char> message(label.begin(), label.end());
  message.push_back(0);
  for (const Bytes part : parts) {
    message.insert(message.end(), unsigned_chars(part), unsigned_chars(part) + part.size());
  }
  Digest digest;
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), message.data(), message.size(),
             reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

bool same_secret(Bytes a, Bytes b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

void FrameSigner::Free::operator()(EVP_MAC_CTX* context) const {
  EVP_MAC_CTX_free(context);
}

FrameSigner::FrameSigner(const Digest& key) : key_(key), context_(EVP_MAC_CTX_new(siphash())) {
  CHECK(context_ != nullptr);
}

FrameSigner::Signature FrameSigner::sign_next(Bytes header, Bytes body) {
  const uint64_t position = position_++;
  CHECK(EVP_MAC_init(context_.get(), unsigned_chars(key_), kSipHashKeySize, nullptr) == 1);
  for (const Bytes part : {bytes_of(position), header, body}) {
    CHECK(EVP_MAC_update(context_.get(), unsigned_chars(part), part.size()) == 1);
  }
  Signature signature;
  size_t size = 0;
  CHECK(EVP_MAC_final(context_.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                      signature.size()) == 1);
  return signature;
}

}  // namespace spillway
