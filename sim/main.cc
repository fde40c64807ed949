#include <algorithm>
#include <functional>

#include "protocol/crypto.h"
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

}  // namespace

int main(int argc, char** argv) {
  spillway::KeyPair::multiply = cheap_multiply;
  using namespace spillway;
  return Command::main(argc, argv, "Runs Spillway's donors and volumes in a simulated world.",
                       [](Command program) {
                         sim::add_chaos_command(program);
                         sim::add_fleet_command(program);
                         sim::add_revival_command(program);
                       });
}
