#include "protocol/crypto.h"

#include <gcrypt.h>

#include <algorithm>
#include <mutex>

namespace spillway {

void start_crypto() {
  static std::once_flag once;
  std::call_once(once, [] {
    CHECK(gcry_check_version(GCRYPT_VERSION) != nullptr);
    gcry_control(GCRYCTL_DISABLE_SECMEM, 0);
    gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0);
  });
}

bool is_in_fips_mode() {
  start_crypto();
  return gcry_fips_mode_active();
}

Digest derive(Bytes key, std::string_view label, std::initializer_list<Bytes> parts) {
  Mac mac(GCRY_MAC_HMAC_SHA256, key);
  mac.add(std::as_bytes(std::span(label)));
  mac.add(bytes_of('\0'));
  for (const Bytes part : parts) {
    mac.add(part);
  }
  Digest digest;
  mac.finish(digest);
  return digest;
}

bool same_secret(Bytes a, Bytes b) {
  if (a.size() != b.size()) {
    return false;
  }
  volatile std::byte difference{};
  for (size_t i = 0; i < a.size(); ++i) {
    difference = difference | (a[i] ^ b[i]);
  }
  return difference == std::byte{};
}

Digest x25519(const Digest& scalar, const Digest& point) {
  start_crypto();
  Digest product{};
  const auto raw = [](const Digest& key) { return reinterpret_cast<const uint8_t*>(key.data()); };
  const gcry_error_t error = gcry_ecc_mul_point(
      GCRY_ECC_CURVE25519, reinterpret_cast<uint8_t*>(product.data()), raw(scalar), raw(point));
  return error == 0 ? product : Digest{};
}

KeyPair::KeyPair(const Digest& secret)
    : private_key(secret), public_key(multiply(secret, {std::byte{9}})) {}

std::optional<Digest> KeyPair::agree(const Digest& other) const {
  const Digest shared = multiply(private_key, other);
  return same_secret(shared, Digest{}) ? std::nullopt : std::optional(shared);
}

void Mac::Close::operator()(gcry_mac_hd_t handle) const {
  gcry_mac_close(handle);
}

Mac::Mac(int algorithm, Bytes key) {
  start_crypto();
  gcry_mac_hd_t handle = nullptr;
  CHECK(gcry_mac_open(&handle, algorithm, 0, nullptr) == 0);
  handle_.reset(handle);
  CHECK(gcry_mac_setkey(handle, key.data(), key.size()) == 0);
}

void Mac::set_nonce(Bytes nonce) {
  CHECK(gcry_mac_setiv(handle_.get(), nonce.data(), nonce.size()) == 0);
}

void Mac::add(Bytes bytes) {
  CHECK(bytes.empty() || gcry_mac_write(handle_.get(), bytes.data(), bytes.size()) == 0);
}

void Mac::finish(MutableBytes result) {
  size_t size = result.size();
  CHECK(gcry_mac_read(handle_.get(), result.data(), &size) == 0 && size == result.size());
  CHECK(gcry_mac_reset(handle_.get()) == 0);
}

FrameSigner::FrameSigner(const Digest& key) : mac_(GCRY_MAC_CMAC_AES, key) {}

FrameSigner::Signature FrameSigner::sign_next(Bytes header, Bytes body) {
  mac_.add(bytes_of(position_++));
  mac_.add(header);
  mac_.add(body);
  Signature signature;
  mac_.finish(signature);
  return signature;
}

PayloadTagger::PayloadTagger(const Digest& key)
    : mac_(GCRY_MAC_POLY1305_AES, derive(key, "payload", {})) {}

PayloadTagger::Tag PayloadTagger::tag(uint64_t number, std::span<const iovec> payload) {
  std::array<std::byte, 16> nonce{};
  std::ranges::copy(bytes_of(number), nonce.begin());
  mac_.set_nonce(nonce);
  for (const iovec& part : payload) {
    mac_.add({static_cast<const std::byte*>(part.iov_base), part.iov_len});
  }
  Tag tag;
  mac_.finish(tag);
  return tag;
}

}  // namespace spillway
