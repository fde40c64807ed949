#include <algorithm>
#include <functional>

#include "protocol/signing.h"
#include "sim/chaos/command.h"
#include "sim/fleet/command.h"
#include "sim/revival_timing.h"

namespace {

// Gives both sides the same secret, as X25519 does, but hides nothing.
spillway::Digest cheap_multiply(const spillway::Digest& scalar, const spillway::Digest& point) {
  spillway::Digest product{};
  std::ranges::transform(scalar, point, product.begin(), std::bit_xor());
  return product;
}

// Tells keys and messages apart, as Ed25519 does, but anybody can sign.
spillway::Signature cheap_signature(const spillway::PublicKey& key, spillway::Bytes message) {
  spillway::Signature signature{};
  std::ranges::copy(spillway::derive(key, "signature", {message}), signature.begin());
  return signature;
}

constexpr spillway::SigningKey::Scheme kCheapSigning = {
    .public_key_of = [](const auto& secret) { return spillway::derive(secret, "public", {}); },
    .sign = [](const auto& /*secret*/, const auto& key,
               spillway::Bytes message) { return cheap_signature(key, message); },
    .verify = [](const auto& key, spillway::Bytes message,
                 const auto& signature) { return signature == cheap_signature(key, message); }};

}  // namespace

int main(int argc, char** argv) {
  spillway::KeyPair::multiply = cheap_multiply;
  spillway::SigningKey::scheme = kCheapSigning;
  using namespace spillway;
  return Command::main(argc, argv, "Runs Spillway's donors and volumes in a simulated world.",
                       [](Command program) {
                         sim::add_chaos_command(program);
                         sim::add_fleet_command(program);
                         sim::add_revival_command(program);
                       });
}
