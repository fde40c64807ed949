#include "protocol/signing.h"

#include <gcrypt.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <vector>

namespace spillway {
namespace {

// libgcrypt takes and gives keys, messages and signatures as S-expressions.
using Expression = std::unique_ptr<gcry_sexp, decltype(&gcry_sexp_release)>;

constexpr size_t kHalfSignature = sizeof(Signature) / 2;

Expression expression(const char* format, Bytes first, Bytes second = {}) {
  gcry_sexp_t built = nullptr;
  CHECK(gcry_sexp_build(&built, nullptr, format, static_cast<int>(first.size()), first.data(),
                        static_cast<int>(second.size()), second.data()) == 0);
  return {built, gcry_sexp_release};
}

Expression message_expression(Bytes message) {
  return expression("(data (flags eddsa) (hash-algo sha512) (value %b))", message);
}

void copy_field(const Expression& from, const char* name, MutableBytes to) {
  const Expression field(gcry_sexp_find_token(from.get(), name, 0), gcry_sexp_release);
  size_t size = 0;
  const char* const data = gcry_sexp_nth_data(field.get(), 1, &size);
  CHECK(size == to.size());
  std::memcpy(to.data(), data, size);
}

PublicKey ed25519_public_key(const Digest& secret) {
  const Expression pair =
      expression("(private-key (ecc (curve Ed25519) (flags eddsa) (d %b)))", secret);
  gcry_ctx_t curve = nullptr;
  CHECK(gcry_mpi_ec_new(&curve, pair.get(), nullptr) == 0);
  gcry_mpi_t point = gcry_mpi_ec_get_mpi("q@eddsa", curve, 1);
  CHECK(point != nullptr);
  PublicKey key;
  unsigned bits = 0;
  std::memcpy(key.data(), gcry_mpi_get_opaque(point, &bits), key.size());
  gcry_mpi_release(point);
  gcry_ctx_release(curve);
  return key;
}

Signature ed25519_sign(const Digest& secret, const PublicKey& key, Bytes message) {
  const Expression pair =
      expression("(private-key (ecc (curve Ed25519) (flags eddsa) (q %b) (d %b)))", key, secret);
  gcry_sexp_t made = nullptr;
  CHECK(gcry_pk_sign(&made, message_expression(message).get(), pair.get()) == 0);
  const Expression halves(made, gcry_sexp_release);
  Signature signature;
  copy_field(halves, "r", std::span(signature).first(kHalfSignature));
  copy_field(halves, "s", std::span(signature).last(kHalfSignature));
  return signature;
}

// libgcrypt aborts on a point with a coordinate of fewer than four words. No honest key has one.
bool has_long_coordinates(const PublicKey& key) {
  constexpr unsigned kBitsInThreeWords = 192;
  gcry_ctx_t curve = nullptr;
  CHECK(gcry_mpi_ec_new(&curve, nullptr, "Ed25519") == 0);
  gcry_mpi_t encoded = gcry_mpi_set_opaque_copy(nullptr, key.data(), key.size() * CHAR_BIT);
  gcry_mpi_point_t point = gcry_mpi_point_new(0);
  bool are_long = gcry_mpi_ec_decode_point(point, encoded, curve) == 0;
  const std::array coordinates{gcry_mpi_new(0), gcry_mpi_new(0)};
  gcry_mpi_point_snatch_get(coordinates[0], coordinates[1], nullptr, point);
  for (gcry_mpi_t coordinate : coordinates) {
    are_long &= gcry_mpi_get_nbits(coordinate) > kBitsInThreeWords;
    gcry_mpi_release(coordinate);
  }
  gcry_mpi_release(encoded);
  gcry_ctx_release(curve);
  return are_long;
}

bool ed25519_verify(const PublicKey& key, Bytes message, const Signature& signature) {
  if (!has_long_coordinates(key)) {
    return false;
  }
  const Expression halves =
      expression("(sig-val (eddsa (r %b) (s %b)))", Bytes(signature).first(kHalfSignature),
                 Bytes(signature).last(kHalfSignature));
  const Expression signer =
      expression("(public-key (ecc (curve Ed25519) (flags eddsa) (q %b)))", key);
  return gcry_pk_verify(halves.get(), message_expression(message).get(), signer.get()) == 0;
}

std::vector<std::byte> labelled(std::string_view label, Bytes statement) {
  std::vector<std::byte> message(label.size() + 1 + statement.size());
  std::ranges::copy(std::as_bytes(std::span(label)), message.begin());
  std::ranges::copy_backward(statement, message.end());
  return message;
}

}  // namespace

SigningKey::Scheme SigningKey::scheme = {ed25519_public_key, ed25519_sign, ed25519_verify};

SigningKey::SigningKey(const Digest& secret)
    : secret_(secret),
      public_key_(is_in_fips_mode() ? PublicKey{} : scheme.public_key_of(secret)) {}

Signature SigningKey::sign(std::string_view label, Bytes statement) const {
  return public_key_ == PublicKey{} ? Signature{}
                                    : scheme.sign(secret_, public_key_, labelled(label, statement));
}

bool is_signed_by(const PublicKey& key, std::string_view label, Bytes statement,
                  const Signature& signature) {
  return key != PublicKey{} && !is_in_fips_mode() &&
         SigningKey::scheme.verify(key, labelled(label, statement), signature);
}

}  // namespace spillway
