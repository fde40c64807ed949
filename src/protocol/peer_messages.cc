#include "protocol/peer_messages.h"

#include "base/bits.h"

namespace spillway {
namespace {

constexpr uint64_t kPartsOfASlab = 8 * sizeof(Doubts);

}  // namespace

void Doubts::add(Extent extent, uint64_t slab_size) {
  CHECK(extent.size > 0 && extent.end() <= slab_size);
  const uint64_t size = round_up(slab_size, kPartsOfASlab) / kPartsOfASlab;
  for (uint64_t part = extent.offset / size; part * size < extent.end(); ++part) {
    parts[part / 64] |= bit(part % 64);
  }
}

bool Doubts::touch(Extent extent, uint64_t slab_size) const {
  Doubts touched;
  touched.add(extent, slab_size);
  return !std::ranges::equal(parts, touched.parts,
                             [](uint64_t one, uint64_t other) { return (one & other) == 0; });
}

}  // namespace spillway
