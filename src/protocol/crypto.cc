#include "protocol/crypto.h"

#include <gcrypt.h>

#include <algorithm>
#include <mutex>

namespace spillway {
namespace {

template <auto kRelease>
struct Release {
  void operator()(auto* object) const { kRelease(object); }
};
using Number = std::unique_ptr<gcry_mpi, Release<gcry_mpi_release>>;
using Point = std::unique_ptr<gcry_mpi_point, Release<gcry_mpi_point_release>>;
using Curve = std::unique_ptr<gcry_context, Release<gcry_ctx_release>>;

Number number_from(Bytes big_endian) {
  gcry_mpi_t number = nullptr;
  CHECK(gcry_mpi_scan(&number, GCRYMPI_FMT_USG, big_endian.data(), big_endian.size(), nullptr) ==
        0);
  return Number(number);
}

// Either of the two points with this x coordinate, or none.
Point p256_point_at(const Digest& x, gcry_ctx_t curve) {
  std::array<std::byte, 1 + sizeof x> compressed{std::byte{2}};
  std::ranges::copy(x, compressed.begin() + 1);
  Point point(gcry_mpi_point_new(0));
  const bool is_on_curve =
      gcry_mpi_ec_decode_point(point.get(), number_from(compressed).get(), curve) == 0 &&
      gcry_mpi_ec_curve_point(point.get(), curve) != 0;
  return is_on_curve ? std::move(point) : nullptr;
}

// The x coordinate of a point of P-256 times a scalar, or zero if it is no point. Without `x`, the
// point is the generator.
Digest p256(const Digest& scalar, const std::optional<Digest>& x) {
  start_crypto();
  gcry_ctx_t context = nullptr;
  CHECK(gcry_mpi_ec_new(&context, nullptr, "NIST P-256") == 0);
  const Curve curve(context);
  const Point point =
      x ? p256_point_at(*x, context) : Point(gcry_mpi_ec_get_point("g", context, 1));
  if (!point) {
    return {};
  }
  const Number secret = number_from(derive(scalar, "p256", {}));
  gcry_mpi_set_flag(secret.get(), GCRYMPI_FLAG_SECURE);  // Asks for a time that does not show it.
  const Point product(gcry_mpi_point_new(0));
  gcry_mpi_ec_mul(product.get(), secret.get(), point.get(), context);
  const Number product_x(gcry_mpi_new(0));
  Digest result{};
  size_t size = 0;
  if (gcry_mpi_ec_get_affine(product_x.get(), nullptr, product.get(), context) == 0) {
    CHECK(gcry_mpi_print(GCRYMPI_FMT_USG, reinterpret_cast<uint8_t*>(result.data()), result.size(),
                         &size, product_x.get()) == 0);
  }
  std::rotate(result.begin(), result.begin() + static_cast<ptrdiff_t>(size), result.end());
  return result;
}

}  // namespace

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
  if (is_in_fips_mode()) {
    return {};
  }
  Digest product{};
  const auto raw = [](const Digest& key) { return reinterpret_cast<const uint8_t*>(key.data()); };
  const gcry_error_t error = gcry_ecc_mul_point(
      GCRY_ECC_CURVE25519, reinterpret_cast<uint8_t*>(product.data()), raw(scalar), raw(point));
  return error == 0 ? product : Digest{};
}

KeyPair::KeyPair(const Digest& secret, Suite key_suite)
    : suite(key_suite),
      private_key(secret),
      public_key(suite == Suite::kApproved ? p256(secret, std::nullopt)
                                           : multiply(secret, {std::byte{9}})) {}

std::optional<Digest> KeyPair::agree(const Digest& other) const {
  const Digest shared =
      suite == Suite::kApproved ? p256(private_key, other) : multiply(private_key, other);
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

}  // namespace spillway
